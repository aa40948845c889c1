// Unpacks a fold's groups into columns of whole numbers.
//
// Highway includes this once for each instruction set, so that its plain loops use the widest
// vectors there are.
#if defined(PATCHCENSUS_INDEX_COLUMNS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef PATCHCENSUS_INDEX_COLUMNS_INL_H
#undef PATCHCENSUS_INDEX_COLUMNS_INL_H
#else
#define PATCHCENSUS_INDEX_COLUMNS_INL_H
#endif

#include <hwy/highway.h>

#include "base/room.h"
#include "grid/patch_batch.h"
#include "index/load.h"
#include "index/size_estimate.h"

HWY_BEFORE_NAMESPACE();
namespace patchcensus::HWY_NAMESPACE {

// Most groups are short. So their loops have no tails, but run on to a multiple of this.
inline constexpr size_t records_at_a_time = 16;
static_assert(records_at_a_time * sizeof(uint32_t) <= LoadedFold::slack_bytes);

inline constexpr uint32_t low_24_bits = 0xffffff;

template <class T>
HWY_INLINE T stored_at(const char* bytes, size_t i) {
  T value;
  std::memcpy(&value, bytes + i * sizeof value, sizeof value);
  return value;
}

// Unpacks one stored column, or some bits of it. Returns where it ends.
template <class Stored>
HWY_INLINE const char* widen(const char* __restrict in, size_t count, uint32_t* __restrict out,
                             int shift = 0, uint32_t mask = UINT32_MAX) {
  for (size_t at = 0; at < count; at += records_at_a_time) {
    for (size_t i = 0; i < records_at_a_time; ++i) {
      out[at + i] = static_cast<uint32_t>(stored_at<Stored>(in, at + i) >> shift) & mask;
    }
  }
  return in + count * sizeof(Stored);
}

HWY_INLINE bool are_below(const std::vector<uint32_t>& column, size_t count, uint32_t end) {
  uint32_t flaws = 0;
  for (size_t i = 0; i < count; ++i) flaws |= column[i] >= end ? 1 : 0;
  return flaws == 0;
}

struct PairColumns {
  size_t size = 0;
  std::vector<uint32_t> a, b;

  HWY_INLINE void add(const fold::Group& group, const char* in) {
    const size_t count = group.count;
    for (auto* column : {&a, &b}) make_room(*column, size + count + records_at_a_time);
    join_halves(in, widen<uint32_t>(in, count, &a[size], 0, low_24_bits), count, &b[size]);
    size += count;
  }

 private:
  static HWY_INLINE void join_halves(const char* __restrict low, const char* __restrict high,
                                     size_t count, uint32_t* __restrict out) {
    for (size_t at = 0; at < count; at += records_at_a_time) {
      for (size_t i = 0; i < records_at_a_time; ++i) {
        out[at + i] = stored_at<uint32_t>(low, at + i) >> 24 | stored_at<uint16_t>(high, at + i)
                                                                   << 8;
      }
    }
  }
};

// A row without cells is a gap, as in a PatchBatch.
class RowColumns {
 public:
  size_t size = 0;
  std::vector<uint32_t> key, cells, half_faces, half_upright_faces;
  std::vector<uint64_t> area, length;

  // A loose row becomes a gap if its `out` shares a bit with `merged`.
  template <bool Signed = false>
  HWY_INLINE void add(const fold::Group& group, const char* in, bool with_ground,
                      fold::Mask merged = 0) {
    using Byte = std::conditional_t<Signed, int8_t, uint8_t>;
    using Word = std::conditional_t<Signed, int32_t, uint32_t>;
    const size_t count = group.count;
    make_room_for(count, with_ground);
    if (group.is_wide) {
      for (auto* column : {&key, &cells, &half_faces, &half_upright_faces}) {
        in = widen<uint32_t>(in, count, &(*column)[size]);
      }
    } else {
      widen<uint32_t>(in, count, &key[size], 0, low_24_bits);
      in = widen<Word>(in, count, &cells[size], 24);
      in = widen<Byte>(in, count, &half_faces[size]);
      in = widen<Byte>(in, count, &half_upright_faces[size]);
    }
    if (group.kind == fold::Kind::loose) {
      in = group.is_wide ? make_gaps<uint32_t>(in, count, merged)
                         : make_gaps<uint16_t>(in, count, merged);
    }
    if (with_ground) add_ground(in, count, group.ground_bytes);
    size += count;
  }

  void add_gaps(size_t count, bool with_ground) {
    make_room_for(count, with_ground);
    std::fill_n(&cells[size], count, 0);
    size += count;
  }

  // Makes true sizes of what the rows from `begin` on have stored.
  template <class FirstCellOf = std::identity>
  HWY_INLINE void add_estimates(const fold::SizeEstimate estimate, size_t begin,
                                FirstCellOf first_cell_of_key = {}) {
    uint64_t* __restrict const areas = area.data();
    uint64_t* __restrict const lengths = length.data();
    for (size_t i = begin, end = size; i < end; ++i) {
      const uint32_t first = first_cell_of_key(key[i]);
      areas[i] += estimate.area(first, cells[i]);
      lengths[i] += estimate.length(first, half_faces[i], half_upright_faces[i]);
    }
  }

  // Copies the rows that are no gaps. A gap is copied too, and then written over.
  void add_from(const RowColumns& from, size_t begin, size_t count, bool with_ground) {
    make_room_for(count, with_ground);
    size_t at = size;
    for (size_t i = begin; i < begin + count; ++i) {
      key[at] = from.key[i];
      cells[at] = from.cells[i];
      half_faces[at] = from.half_faces[i];
      half_upright_faces[at] = from.half_upright_faces[i];
      if (with_ground) {
        area[at] = from.area[i];
        length[at] = from.length[i];
      }
      at += from.cells[i] != 0 ? 1 : 0;
    }
    size = at;
  }

  // A patch has from one pair of faces each way to a pair for each cell. The metrics rely on that.
  [[nodiscard]] bool are_possible_patches() const {
    uint32_t flaws = 0;
    for (size_t i = 0, count = size; i < count; ++i) {
      const uint32_t upright = half_upright_faces[i];
      const uint32_t most = std::max(upright - 1, half_faces[i] - upright - 1);
      flaws |= (std::max(most, key[i] & ~low_24_bits) >= cells[i] ? cells[i] : 0) |
               (cells[i] > low_24_bits + 1 ? 1 : 0);
    }
    return flaws == 0;
  }

  [[nodiscard]] PatchBatch batch(Code code, Place origin, bool with_ground) const {
    return {code,
            origin,
            size,
            key.data(),
            cells.data(),
            half_faces.data(),
            half_upright_faces.data(),
            with_ground ? area.data() : nullptr,
            length.data()};
  }

 private:
  HWY_INLINE void make_room_for(size_t count, bool with_ground) {
    const size_t room = size + count + records_at_a_time;
    if (room <= (with_ground ? area.size() : key.size())) return;
    for (auto* column : {&key, &cells, &half_faces, &half_upright_faces}) make_room(*column, room);
    for (auto* column : {&area, &length}) make_room(*column, with_ground ? room : 0);
  }

  template <class Stored>
  HWY_INLINE const char* make_gaps(const char* __restrict outs, size_t count, fold::Mask merged) {
    uint32_t* __restrict const column = &cells[size];
    const fold::Mask bits = fold::stored_out(merged);
    for (size_t at = 0; at < count; at += records_at_a_time) {
      for (size_t i = 0; i < records_at_a_time; ++i) {
        column[at + i] &= (stored_at<Stored>(outs, at + i) & bits) == 0 ? UINT32_MAX : 0;
      }
    }
    return outs + count * sizeof(Stored);
  }

  // Each is a signed number of so many bytes, so it is the top of the eight that end with it.
  void add_ground(const char* in, size_t count, size_t bytes) {
    for (uint64_t* out : {&area[size], &length[size]}) {
      for (size_t i = 0; i < count; ++i, in += bytes) {
        out[i] = stored_at<int64_t>(in + bytes - 8, 0) >> (64 - 8 * bytes);
      }
    }
  }
};

}  // namespace patchcensus::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
