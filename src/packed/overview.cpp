#include "packed/overview.h"

#include "grid/paste.h"
#include "packed/plain_block.h"
#include "packed/shrink.h"

namespace patchcensus {
namespace {

constexpr FormatTag view_tag = "PCvie001";
constexpr FormatTag overview_tag = "PCovr001";
constexpr uint64_t max_overview_pixels = uint64_t{1} << 25;

tl::unexpected<Error> malformed() {
  return fail(Problem::damaged, "is not a well-formed picture of this map");
}

}  // namespace

int thumbnail_level(Shape map) {
  int level = 6;
  while ((pack_side >> level) > 1 &&
         shrunk({0, 0, map.cols, map.rows}, level).cell_count() > max_overview_pixels) {
    ++level;
  }
  return level;
}

std::string view_name(size_t index, const PackEntry& pack) {
  return fmt::format("{}-{:016x}.view", index, pack.checksum);
}

std::string encode_view(const Cells& view, const PackEntry& pack) {
  Writer out;
  out.fixed(pack.checksum);
  out.text(encode_plain_block(view));
  return seal(view_tag, out.take());
}

Result<Cells> decode_view(std::string_view bytes, const Rect& rect, const PackEntry& pack) {
  TRY_ASSIGN(const std::string_view body, unseal(view_tag, bytes));
  Reader in(body);
  in.require(in.fixed<uint64_t>() == pack.checksum);
  Cells view;
  if (!decode_plain_block(in.text(), rect, view) || !in.finished()) return malformed();
  return view;
}

std::string thumbnail_of(const Cells& view, Shape map) {
  return encode_plain_block(shrink(view, thumbnail_level(map) - view_level));
}

std::string encode_overview(const Thumbnails& thumbnails, const Manifest& manifest) {
  Writer out;
  out.fixed(manifest.checksum);
  for (const auto& [index, thumbnail] : thumbnails) out.text(thumbnail);
  return seal(overview_tag, out.take());
}

Result<Cells> decode_overview(std::string_view bytes, const Manifest& manifest) {
  TRY_ASSIGN(const std::string_view body, unseal(overview_tag, bytes));
  Reader in(body);
  in.require(in.fixed<uint64_t>() == manifest.checksum);
  const int level = thumbnail_level(manifest.info.shape);
  Cells whole;
  Cells thumbnail;
  Paste paste(shrunk(manifest.info.rect(), level), whole);
  for (size_t index = 0; index < manifest.packs.size(); ++index) {
    const Rect rect = shrunk(manifest.grid().rect_of(index), level);
    const auto& uniform = manifest.packs[index].uniform;
    if (!uniform && !decode_plain_block(in.text(), rect, thumbnail)) return malformed();
    if (!(uniform ? paste.add(filled_with(*uniform, rect)) : paste.add(thumbnail)))
      return malformed();
  }
  if (!in.finished()) return malformed();
  return whole;
}

Cells filled_with(Code code, const Rect& rect) {
  Cells cells;
  cells.reset(rect);
  cells.palette[0] = code;
  std::fill_n(cells.data(), rect.cell_count(), 0);
  return cells;
}

}  // namespace patchcensus
