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

Result<> PackChips::load(const ReadAt& read_at, const GraphEntry& entry, const Rect& pack,
                         Strips wanted) {
  TRY_ASSIGN(Directory directory, read_chip_directory(read_at, entry));
  rect_ = pack;
  codes_ = std::move(directory.codes);
  strips_ = {};
  size_t size_bytes = 0;
  for (size_t i = 0; i < directory.strips.size(); ++i) {
    size_bytes += (wanted >> i & 1) * directory.strips[i].size_bytes;
  }
  make_room(bytes_, size_bytes + chip_slack_bytes);
  char* free = bytes_.data();
  for (size_t i = 0; i < directory.strips.size(); ++i) {
    if ((wanted >> i & 1) == 0) continue;
    const Section& strip = directory.strips[i];
    const std::span into(std::exchange(free, free + strip.size_bytes), strip.size_bytes);
    TRY(read_stretch(read_at, strip.offset, into));
    strips_[i] = {into.data(), into.size()};
    TRY(check_section(strip, strips_[i]));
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

Strips strips_touching(const Rect& rect, const Rect& pack) {
  if (rect.empty()) return 0;
  const int64_t first = (rect.row - pack.row) / chip_side;
  const int64_t last = (rect.end_row() - 1 - pack.row) / chip_side;
  return (Strips{2} << last) - (Strips{1} << first);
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
