#include "index/build/links.h"

// Highway compiles this file once for each instruction set, and picks one at run time.
#define HWY_WANT_AVX3_DL  // As label/scan.cpp does.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "index/build/links.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "label/segments-inl.h"

HWY_BEFORE_NAMESPACE();
namespace patchcensus::HWY_NAMESPACE {
namespace {

// Two patches touch again and again in neighbouring rows, and then never more. A small table of
// recent pairs therefore catches nearly all the repeats.
template <bool OnGround>
class RecentTouches {
 public:
  static constexpr uint64_t one_upright_face = 1 + (uint64_t{1} << 32);

  RecentTouches(uint64_t cols, fold::Links& links)
      : bits_(std::bit_width(cols) + 1),
        touches_(size_t{1} << bits_),
        lengths_(OnGround ? touches_.size() : 0),
        links_(links) {}

  // `faces` has the upright ones again in its high half.
  HWY_INLINE void note(uint32_t a, uint32_t b, uint64_t faces, uint64_t length) {
    const uint64_t pair = std::min(uint64_t{a} << 32 | b, uint64_t{b} << 32 | a);
    const size_t at = pair * 0x9e3779b97f4a7c15 >> (64 - bits_);
    if (touches_[at].pair != pair) [[unlikely]] {
      evict(at);
      touches_[at] = {pair, 0};
    }
    touches_[at].faces += faces;
    if constexpr (OnGround) lengths_[at] += length;
  }

  void evict_all() {
    for (size_t at = 0; at < touches_.size(); ++at) evict(at);
  }

 private:
  static constexpr uint32_t most_faces_each_way = UINT16_MAX / 2;

  struct Touch {
    uint64_t pair = 0;
    uint64_t faces = 0;
  };

  HWY_INLINE void evict(size_t at) {
    const auto [pair, faces] = touches_[at];
    const auto a = static_cast<uint32_t>(pair >> 32);
    const auto b = static_cast<uint32_t>(pair);
    uint64_t length = OnGround ? std::exchange(lengths_[at], 0) : 0;
    if (a == b || b == no_patch) return;
    auto level_faces = static_cast<uint32_t>(faces - (faces >> 32));
    auto upright_faces = static_cast<uint32_t>(faces >> 32);
    do {  // A long border takes several links, of which the first has all its length.
      const uint32_t level = std::min(level_faces, most_faces_each_way);
      const uint32_t upright = std::min(upright_faces, most_faces_each_way);
      links_.all.push_back(
          {a, b, static_cast<uint16_t>(level + upright), static_cast<uint16_t>(upright)});
      if constexpr (OnGround) links_.lengths.push_back(std::exchange(length, 0));
      level_faces -= level;
      upright_faces -= upright;
    } while ((level_faces | upright_faces) != 0);
  }

  int bits_;
  std::vector<Touch> touches_;
  std::vector<uint64_t> lengths_;
  fold::Links& links_;
};

template <bool OnGround>
void list_touches(const Labeler& labeler, const Cells& cells, const Ground* ground,
                  fold::Links& links) {
  const Rect& tile = cells.rect();
  RecentTouches<OnGround> touches(tile.cols, links);
  Segments segments;
  std::vector<uint32_t> two_rows(2 * tile.cols);
  uint32_t* row = two_rows.data();  // The patch of each run.
  uint32_t* above = row + tile.cols;
  for (int64_t y = 0; y < tile.rows; ++y, std::swap(row, above)) {
    const uint8_t* const bytes = cells.at(tile.col, tile.row + y);
    segments.clear();
    segments.add_row(bytes, y == 0 ? bytes : bytes - tile.cols, tile.cols);
    segments.sort(Connectivity::four);
    const uint32_t first = labeler.scan().first_run[y];
    const uint32_t runs = labeler.scan().first_run[y + 1] - first;
    for (uint32_t run = 0; run < runs; ++run) row[run] = labeler.patch_of_run(first + run);
    const uint64_t height = OnGround ? ground->height(tile.row + y) : 0;
    const uint64_t width = OnGround ? ground->width(tile.row + y) : 0;
    for (size_t run = 1; run < runs; ++run) {
      touches.note(row[run - 1], row[run], touches.one_upright_face, height);
    }
    for (const size_t i : segments.edges.all()) {
      const size_t run = segments.run(i);
      const size_t run_above = segments.run_above(i);
      touches.note(row[run], above[run_above], segments.faces(i), segments.faces(i) * width);

      // Patches that meet at a corner also share a face, unless each of the four cells there
      // differs from the two beside it.
      if (i == 0) continue;
      const bool here = segments.run(i - 1) != run;
      const bool up = segments.run_above(i - 1) != run_above;
      const bool before = segments.byte(i - 1) != segments.byte_above(i - 1);
      if (here & up & before) {  // One branch, as each of the three is hard to predict.
        touches.note(row[run - 1], above[run_above], 0, 0);
        touches.note(row[run], above[run_above - 1], 0, 0);
      }
    }
  }
  touches.evict_all();
}

}  // namespace

void touches_on_target(const Labeler& labeler, const Cells& cells, const Ground* ground,
                       fold::Links& links) {
  (ground != nullptr ? list_touches<true> : list_touches<false>)(labeler, cells, ground, links);
}

}  // namespace patchcensus::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace patchcensus {

HWY_EXPORT(touches_on_target);  // NOLINT(readability-identifier-naming)

fold::Links fold::find_links(const Labeler& labeler, const Cells& cells, const Ground* ground) {
  Links links;
  HWY_DYNAMIC_DISPATCH(touches_on_target)(labeler, cells, ground, links);
  return links;
}

}  // namespace patchcensus
#endif
