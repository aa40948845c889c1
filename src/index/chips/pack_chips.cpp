#include "index/chips/pack_chips.h"

#include <utility>

#include "base/room.h"
#include "grid/grid_bytes.h"

namespace patchcensus {
namespace {

constexpr FormatTag chips_tag = "PCchi002";

// A larger file counts as damaged. Noise gets no chips, and any other pack takes far less.
constexpr uint64_t max_file_bytes = 256 << 20;

}  // namespace

bool PackChips::open(const ReadAt& read_at, uint64_t size_bytes, uint64_t identity,
                     const Rect& pack) {
  std::array<char, sizeof(uint16_t)> length{};
  if (size_bytes > max_file_bytes || !read_at(0, length)) return false;
  std::string sealed(std::bit_cast<uint16_t>(length), '\0');
  uint64_t offset = length.size() + sealed.size();
  if (offset > size_bytes || !read_at(length.size(), sealed)) return false;

  Reader in(unseal(chips_tag, sealed).value_or(""));
  in.require(in.fixed<uint64_t>() == identity);
  codes_.assign(1, no_data);
  for (size_t left = in.number_up_to(max_classes); left > 0; --left) {
    codes_.push_back(read_code(in));
  }
  sections_.resize(in.number_up_to(chips_along_pack));
  Section last;
  for (Section& strip : sections_) {
    if (const uint64_t strip_bytes = in.number_up_to(size_bytes - offset); strip_bytes > 0) {
      last = {std::exchange(offset, offset + strip_bytes), strip_bytes, in.fixed<uint64_t>()};
    }
    strip = last;
  }
  rect_ = pack;
  strips_ = {};
  if (!in.finished()) return false;
  make_room(bytes_, offset + chip_slack_bytes);
  return true;
}

bool PackChips::load_strips(const ReadAt& read_at, const Rect& touching) {
  const auto end = static_cast<size_t>(divide_up(touching.end_row() - rect_.row, chip_side));
  for (size_t i = (touching.row - rect_.row) / chip_side; i < std::min(end, sections_.size());
       ++i) {
    if (!strips_[i].empty()) continue;
    const Section& strip = sections_[i];
    char* const into = bytes_.data() + strip.offset;
    const std::string_view bytes(into, strip.size_bytes);
    if (!read_at(strip.offset, {into, bytes.size()}) || checksum(bytes) != strip.checksum) {
      return false;
    }
    strips_[i] = bytes;
  }
  return true;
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

std::string encode_chips(uint64_t identity, const std::vector<Code>& codes,
                         const std::vector<std::string>& strips) {
  Writer out;
  out.fixed(identity);
  out.number(codes.size() - 1);
  for (const Code code : std::span(codes).subspan(1)) write_code(out, code);
  out.number(strips.size());
  for (const std::string& strip : strips) {
    out.number(strip.size());
    if (!strip.empty()) out.fixed(checksum(strip));
  }
  const std::string directory = seal(chips_tag, out.take());
  Writer file;
  file.fixed(static_cast<uint16_t>(directory.size()));
  file.raw(directory);
  for (const std::string& strip : strips) file.raw(strip);
  return file.take();
}

}  // namespace patchcensus
