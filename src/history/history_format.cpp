#include "history/history_format.h"

#include "grid/grid_bytes.h"

namespace patchcensus {
namespace {

constexpr FormatTag history_head_tag = "PChis001";
constexpr FormatTag history_page_tag = "PChip001";
constexpr FormatTag history_tile_tag = "PChit001";

constexpr size_t sum_bytes = sizeof(uint64_t);

void write_identity(Writer& out, const HistoryHead& head) {
  out.text(head.folder);
  out.number(head.years.size());
  for (const HistoryYear& year : head.years) {
    out.text(year.folder);
    out.text(year.description);
  }
  out.number(head.codes.size());
  for (const Code code : head.codes) write_code(out, code);
}

void write_uniform(Writer& out, const std::optional<Code>& code) {
  out.number(code ? 1 : 0);
  if (code) write_code(out, *code);
}

std::optional<Code> read_uniform(Reader& in) {
  return in.number_up_to(1) == 1 ? std::optional(read_code(in)) : std::nullopt;
}

// So that the right bytes of another place or history do not pass.
uint64_t checksum_at(uint64_t key, const Rect& place, std::string_view bytes) {
  Writer out;
  out.fixed(key);
  write(out, place);
  out.fixed(checksum(bytes));
  return checksum(out.take());
}

}  // namespace

uint64_t HistoryHead::key() const {
  Writer out;
  out.raw(history_head_tag);
  write_identity(out, *this);
  return checksum(out.take());
}

std::string page_name(const Rect& part) {
  return fmt::format("{}-{}.page", part.col / history_page.cols, part.row / history_page.rows);
}

std::string pack_history_name(const Rect& part) {
  return fmt::format("{}-{}.history", part.col / pack_side, part.row / pack_side);
}

std::string encode(const HistoryHead& head) {
  Writer out;
  write_identity(out, head);
  if (head.has_cells()) write(out, head.rect());
  for (const auto& page : head.pages) write_uniform(out, page);
  return seal(history_head_tag, out.take());
}

std::optional<HistoryHead> decode_history_head(std::string_view bytes) {
  Reader in(unseal(history_head_tag, bytes).value_or(""));
  HistoryHead head{std::string(in.text())};
  head.years.resize(in.count());
  for (HistoryYear& year : head.years) year = {std::string(in.text()), std::string(in.text())};
  head.codes.resize(in.number_up_to(most_classes_of_a_history + 1));
  for (Code& code : head.codes) code = read_code(in);
  if (head.has_cells()) {
    const Rect rect = read_rect(in);
    head.shape = {rect.cols, rect.rows};
    while (!in.at_end()) head.pages.push_back(read_uniform(in));
    in.require(std::ssize(head.pages) ==
               divide_up(rect.cols, history_page.cols) * divide_up(rect.rows, history_page.rows));
  }
  return in.finished() ? std::optional(std::move(head)) : std::nullopt;
}

void write(Writer& out, const PackOfHistory& pack) {
  write_uniform(out, pack.uniform);
  if (pack.uniform) return;
  for (uint32_t start = 0; const uint32_t end : pack.ends)
    out.number(end - std::exchange(start, end));
}

PackOfHistory read_pack_of_history(Reader& in) {
  PackOfHistory pack{read_uniform(in)};
  if (pack.uniform) return pack;
  for (uint32_t start = 0; uint32_t& end : pack.ends)
    end = start += in.number_up_to(UINT32_MAX - start);
  return pack;
}

std::string encode_page(uint64_t key, const Rect& page, const HistoryPage& packs) {
  Writer out;
  out.fixed(key);
  write(out, page);
  for (const PackOfHistory& pack : packs) write(out, pack);
  return seal(history_page_tag, out.take());
}

std::optional<HistoryPage> decode_page(uint64_t key, const Rect& page, std::string_view bytes) {
  Reader in(unseal(history_page_tag, bytes).value_or(""));
  in.require(in.fixed<uint64_t>() == key && read_rect(in) == page);
  HistoryPage packs(PackGrid({page.cols, page.rows}).count());
  for (PackOfHistory& pack : packs) pack = read_pack_of_history(in);
  return in.finished() ? std::optional(std::move(packs)) : std::nullopt;
}

std::string encode_tile(uint64_t key, const Rect& tile, std::span<const std::string> blocks) {
  Writer out;
  out.raw(history_tile_tag);
  for (const std::string& block : blocks) out.text(block);
  std::string bytes = out.take();
  const uint64_t sum = checksum_at(key, tile, bytes);
  return bytes.append(reinterpret_cast<const char*>(&sum), sum_bytes);
}

bool is_sound_tile(uint64_t key, const Rect& tile, std::string_view bytes) {
  return bytes.size() >= history_tile_tag.size() + sum_bytes &&
         bytes.starts_with(history_tile_tag) &&
         seal_of(bytes) == checksum_at(key, tile, bytes.substr(0, bytes.size() - sum_bytes));
}

std::string_view block_of_tile(std::string_view bytes, size_t block) {
  Reader in(bytes.substr(history_tile_tag.size()));
  for (; block > 0; --block) std::ignore = in.text();
  return in.text();
}

}  // namespace patchcensus
