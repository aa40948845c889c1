#include "packed/pack.h"

namespace patchcensus {
namespace {

constexpr FormatTag pack_tag = "PCcel002";
constexpr FormatTag table_tag = "PCblk001";

tl::unexpected<Error> altered() {
  return fail(Problem::damaged, "does not match its checksum");
}

tl::unexpected<Error> malformed() {
  return fail(Problem::damaged, "is not a well-formed pack");
}

}  // namespace

bool needs_interior(const Rect& pack, const Rect& part) {
  const auto inner_side = [](int64_t side) {
    return (divide_up(side, block_side) - 2) * block_side;
  };
  const Rect interior{pack.col + block_side, pack.row + block_side, inner_side(pack.cols),
                      inner_side(pack.rows)};
  return !intersect(interior, part).empty();
}

EncodedPack encode_pack(const Rect& pack, const std::vector<EncodedBlock>& blocks) {
  Writer border;
  Writer inner;
  uint64_t estimated_patches = 0;
  const std::vector<Rect> rects = blocks_of(pack);
  for (size_t i = 0; i < rects.size(); ++i) {
    (needs_interior(pack, rects[i]) ? inner : border).text(blocks[i].bytes);
    estimated_patches += blocks[i].estimated_patches;
  }
  const std::string interior = inner.take();
  border.fixed(checksum(interior));
  const std::string sealed = seal(pack_tag, border.take());
  return {sealed + interior,
          {.checksum = seal_of(sealed),
           .size_bytes = sealed.size() + interior.size(),
           .border_bytes = sealed.size(),
           .estimated_patches = estimated_patches}};
}

Result<> Pack::open(const Rect& rect, const PackEntry& entry) {
  has_interior_ = bytes.size() == entry.size_bytes;
  if (!has_interior_ && bytes.size() != entry.border_bytes) return altered();
  const std::string_view sealed = std::string_view(bytes).substr(0, entry.border_bytes);
  const std::string_view interior = std::string_view(bytes).substr(entry.border_bytes);
  if (seal_of(sealed) != entry.checksum) return altered();
  TRY_ASSIGN(const std::string_view body, unseal(pack_tag, sealed));

  Reader border(body);
  Reader inner(interior);
  blocks_.clear();
  for (const Rect& block : blocks_of(rect)) {
    blocks_.push_back((needs_interior(rect, block) ? inner : border).text());
  }
  if (border.fixed<uint64_t>() != checksum(interior) && has_interior_) return altered();
  if (!border.finished() || (has_interior_ && !inner.finished())) return malformed();
  return {};
}

std::string encode_table(const PackTable& table, const PackEntry& pack) {
  Writer out;
  out.fixed(pack.checksum);
  for (const BlockPlace& place : table) {
    out.number(place.offset);
    out.number(place.size_bytes);
    out.fixed(place.checksum);
  }
  return seal(table_tag, out.take());
}

Result<PackTable> decode_table(std::string_view bytes, const Rect& rect, const PackEntry& pack) {
  TRY_ASSIGN(const std::string_view body, unseal(table_tag, bytes));
  Reader in(body);
  in.require(in.fixed<uint64_t>() == pack.checksum);
  PackTable table(blocks_of(rect).size());
  for (BlockPlace& place : table) {
    place.offset = in.number_up_to(pack.size_bytes);
    place.size_bytes = in.number_up_to(pack.size_bytes - place.offset);
    place.checksum = in.fixed<uint64_t>();
  }
  if (!in.finished()) return fail(Problem::damaged, "is not the table of its pack");
  return table;
}

PackTable Pack::table() const {
  PackTable table;
  table.reserve(blocks_.size());
  for (const std::string_view block : blocks_) {
    const auto offset = static_cast<uint32_t>(block.empty() ? 0 : block.data() - bytes.data());
    table.push_back({offset, static_cast<uint32_t>(block.size()), checksum(block)});
  }
  return table;
}

}  // namespace patchcensus
