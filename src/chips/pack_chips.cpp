#include "chips/pack_chips.h"

#include <utility>

#include "base/room.h"
#include "grid/grid_bytes.h"

namespace patchcensus {
namespace {

constexpr FormatTag chips_tag = "PCchi001";

struct Directory {
  std::vector<Code> codes{no_data};
  std::vector<Section> strips;
};

Result<Directory> read_chip_directory(const ReadAt& read_at, const GraphEntry& entry) {
  TRY_ASSIGN(const std::string sealed, read_directory(read_at, entry));
  TRY_ASSIGN(const std::string_view body, unseal(chips_tag, sealed));
  Reader in(body);
  Directory directory;
  for (size_t left = in.number_up_to(max_classes); left > 0; --left) {
    directory.codes.push_back(read_code(in));
  }
  directory.strips.resize(in.number_up_to(chips_along_pack));
  uint64_t offset = entry.directory_bytes;
  Section last;
  for (Section& strip : directory.strips) {
    if (const uint64_t size_bytes = in.number_up_to(entry.size_bytes - offset); size_bytes > 0) {
      last = {std::exchange(offset, offset + size_bytes), size_bytes, in.fixed<uint64_t>()};
    }
    strip = last;
  }
  if (!in.finished()) return fail(Problem::damaged, "is not a well-formed index of chips");
  return directory;
}

}  // namespace

Result<> PackChips::open(const ReadAt& read_at, const GraphEntry& entry, const Rect& pack) {
  TRY_ASSIGN(Directory directory, read_chip_directory(read_at, entry));
  rect_ = pack;
  codes_ = std::move(directory.codes);
  sections_ = std::move(directory.strips);
  strips_ = {};
  make_room(bytes_, entry.size_bytes + chip_slack_bytes);
  return {};
}

Result<> PackChips::load_strips(const ReadAt& read_at, const Rect& touching) {
  const auto end = static_cast<size_t>(divide_up(touching.end_row() - rect_.row, chip_side));
  for (size_t i = (touching.row - rect_.row) / chip_side; i < std::min(end, sections_.size());
       ++i) {
    if (!strips_[i].empty()) continue;
    const Section& strip = sections_[i];
    const std::string_view bytes(bytes_.data() + strip.offset, strip.size_bytes);
    TRY(read_stretch(read_at, strip.offset, {bytes_.data() + strip.offset, strip.size_bytes}));
    TRY(check_section(strip, bytes));
    strips_[i] = bytes;
  }
  return {};
}

void PackChips::fill(const Rect& pack, Code code) {
  static const std::string strip = [] {
    Offsets offsets;
    offsets.fill(sizeof offsets);
    Writer out;
    out.fixed(offsets);
    write(out, ChipDraft{.classes = {1}});
    return out.take();
  }();
  rect_ = pack;
  codes_ = {no_data, code};
  strips_.fill(strip);
}

std::string_view PackChips::bytes_at(int64_t col, int64_t row) const {
  const std::string_view strip = strips_[(row - rect_.row) / chip_side];
  if (strip.size() < sizeof(Offsets)) return {};
  Reader in(strip);
  const uint32_t offset = Unaligned<uint32_t>(in, chips_along_pack)[(col - rect_.col) / chip_side];
  return strip.substr(std::min<size_t>(offset, strip.size()));
}

std::string encode_chip_directory(const std::vector<Code>& codes,
                                  const std::vector<std::string>& strips) {
  Writer out;
  out.number(codes.size() - 1);
  for (const Code code : std::span(codes).subspan(1)) write_code(out, code);
  out.number(strips.size());
  for (const std::string& strip : strips) {
    out.number(strip.size());
    if (!strip.empty()) out.fixed(checksum(strip));
  }
  return seal(chips_tag, out.take());
}

}  // namespace patchcensus
