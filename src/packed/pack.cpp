#include "packed/pack.h"

#include <atomic>

namespace patchcensus {
namespace {

constexpr FormatTag pack_tag = "PCcel002";

// A block is read again for the margins of the tiles around it. So a thread keeps the last block
// that it has decompressed in each place of a pack. Blocks of noise would take 30 MB, so they
// share one more place.
constexpr size_t most_runs_kept = block_side * block_side / 3;
struct RecentBlock {
  std::pair<uint64_t, size_t> id;  // The pack's serial, and the block's number.
  BlockRuns runs;
};
thread_local std::vector<RecentBlock> recent_blocks;
std::atomic<uint64_t> packs_opened = 0;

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
  rect_ = rect;
  serial_ = ++packs_opened;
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

bool Pack::read(const Rect& part, BlockDecoder& into) const {
  if (recent_blocks.size() <= blocks_.size()) recent_blocks.resize(blocks_.size() + 1);
  return std::ranges::all_of(blocks_of(part), [&](const Rect& cut) {
    const Rect block = intersect(tile_at(cut.col, cut.row, {block_side, block_side}), rect_);
    const size_t number = number_of_block(rect_, block);
    const bool is_kept = runs_in_block(blocks_[number]) <= most_runs_kept;
    auto& [id, runs] = is_kept ? recent_blocks[number] : recent_blocks.back();
    if (id != std::pair(serial_, number)) {
      id = {open_block(blocks_[number], block, runs) ? serial_ : 0, number};
    }
    return id.first == serial_ && into.add(runs, block);
  });
}

}  // namespace patchcensus
