#include "graph/links.h"

#include <bit>
#include <span>

#include "base/room.h"
#include "graph/sort_by_key.h"
#include "grid/seam_walk.h"

namespace patchcensus {
namespace {

// Two patches touch again and again in neighbouring rows, and then never more. A small table of
// recent pairs therefore catches nearly all the repeats, and sorting catches the rest.
class LinkList {
 public:
  // Whether a pair is in the table is close to a coin toss, so this has no branch. It always writes
  // out the entry that it finds, and counts that only if a different pair now takes its place.
  void add(std::span<const Link> touches) {
    make_room(links_, count_ + touches.size());
    Link* out = links_.data() + count_;
    for (const Link& touch : touches) {
      Link& entry = recent_[(touch.a * 0x9e3779b1U + touch.b * 0x85ebca6bU) >> shift_];
      const Link old = *out = entry;
      const bool is_same = ((old.a ^ touch.a) | (old.b ^ touch.b)) == 0;
      out += static_cast<size_t>(!is_same) & static_cast<size_t>(old.a != old.b);
      const uint64_t keep = 0 - uint64_t{is_same};
      entry = {touch.a, touch.b, touch.faces + (old.faces & static_cast<uint32_t>(keep)),
               touch.upright_faces + (old.upright_faces & static_cast<uint32_t>(keep)),
               touch.ground_length + (old.ground_length & keep)};
    }
    count_ = out - links_.data();
  }

  // The table follows the tile's width, as the number of pairs in one row does.
  void reset(int64_t cols) {
    const int bits = std::bit_width(static_cast<uint64_t>(cols));
    shift_ = 32 - bits;
    recent_.assign(size_t{1} << bits, {});
    count_ = 0;
  }

  std::vector<Link> finish(size_t patches) {
    std::vector<Link> links(links_.data(), links_.data() + count_);
    std::ranges::copy_if(recent_, std::back_inserter(links),
                         [](const Link& link) { return link.a != link.b; });
    sort_by_key(links, patches, [](const Link& link) { return link.a; });
    sort_by_key(links, patches, [](const Link& link) { return link.b; });
    size_t distinct = 0;
    for (const Link link : links) {
      if (distinct == 0 || links[distinct - 1].a != link.a || links[distinct - 1].b != link.b) {
        links[distinct++] = link;
        continue;
      }
      links[distinct - 1].faces += link.faces;
      links[distinct - 1].upright_faces += link.upright_faces;
      links[distinct - 1].ground_length += link.ground_length;
    }
    links.resize(distinct);
    return links;
  }

 private:
  int shift_ = 0;
  std::vector<Link> recent_;
  std::vector<Link> links_;
  size_t count_ = 0;
};

// Writes a touch, and steps past it unless its two sides are one patch or one of them is no-data.
Link* note(Link* out, uint32_t a, uint32_t b, uint32_t faces, uint32_t upright_faces,
           uint64_t length) {
  const uint32_t low = a < b ? a : b;
  const uint32_t high = a ^ b ^ low;
  *out = {low, high, faces, upright_faces, length};
  return out + (static_cast<size_t>(a != b) & static_cast<size_t>(high != no_patch));
}

Link* note_level_touches(const Rim& above, const Rim& row, uint64_t width, Link* out) {
  const auto along = [&](uint32_t a, uint32_t b, uint32_t faces) {
    out = note(out, a, b, faces, 0, faces * width);
  };
  // Patches that meet at a corner also share a face, unless four different runs meet there.
  const auto corner = [&](uint32_t a, uint32_t b, uint32_t next_a, uint32_t next_b) {
    if (a == b || next_a == next_b) return;
    out = note(out, a, next_b, 0, 0, 0);
    out = note(out, next_a, b, 0, 0, 0);
  };
  walk_seam(above, row, along, corner);
  return out;
}

}  // namespace

std::vector<Link> find_links(const Labeler& labeler, const Rect& tile, const Ground* ground,
                             const std::vector<uint32_t>& number_of) {
  const Scan& scan = labeler.scan();
  const auto cols = static_cast<uint32_t>(tile.cols);
  thread_local LinkList links;
  links.reset(cols);
  std::vector<Link> touches(4 * cols + 1);
  Rim above;
  Rim row;
  for (int64_t y = 0; y < tile.rows; ++y) {
    const uint32_t first = scan.first_run[y];
    const uint32_t runs = scan.first_run[y + 1] - first;
    row.resize(runs);
    for (uint32_t i = 0; i < runs; ++i) {
      const uint32_t patch = labeler.patch_of_run(first + i);
      row[i] = {(i + 1 < runs ? scan.run_col[first + i + 1] : cols) - scan.run_col[first + i],
                patch == no_patch ? no_patch : number_of[patch]};
    }
    const uint64_t height = ground != nullptr ? ground->height(tile.row + y) : 0;
    const uint64_t width = ground != nullptr ? ground->width(tile.row + y) : 0;
    Link* end = touches.data();
    for (size_t i = 1; i < runs; ++i) end = note(end, row[i - 1].patch, row[i].patch, 1, 1, height);
    if (y > 0) end = note_level_touches(above, row, width, end);
    links.add({touches.data(), end});
    above.swap(row);
  }
  return links.finish(number_of.size());
}

}  // namespace patchcensus
