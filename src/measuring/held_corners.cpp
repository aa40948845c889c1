#include "measuring/held_corners.h"

#include <utility>

#include "base/check.h"
#include "merge/squeezed.h"

namespace patchcensus {
namespace {

// Fewer than this take little more room than the bookkeeping of a packed list.
constexpr size_t least_corners_to_pack = 512;

std::optional<Corners> unpack(std::string_view packed, const Rect& rect) {
  Reader outer(packed);
  const std::string bytes = read_squeezed(outer);
  Reader inner(bytes);
  Corners corners = read_corners(inner, rect);
  if (!outer.finished() || !inner.finished()) return std::nullopt;
  return corners;
}

}  // namespace

void HeldCorners::add(const HeldCorners& more) {
  packed_.insert(packed_.end(), more.packed_.begin(), more.packed_.end());
  packed_count_ += more.packed_count_;
  loose_.insert(loose_.end(), more.loose_.begin(), more.loose_.end());
}

void HeldCorners::pack() {
  if (loose_.size() < least_corners_to_pack) return;
  packed_count_ += loose_.size();
  Writer inner;
  write(inner, std::exchange(loose_, {}));
  Writer outer;
  write_squeezed(outer, inner.take());
  std::string packed = outer.take();
  packed.shrink_to_fit();
  packed_.push_back(std::make_shared<const std::string>(std::move(packed)));
}

Corners HeldCorners::take(const Rect& rect) {
  HeldCorners held = std::exchange(*this, {});
  Corners all = std::move(held.loose_);
  all.reserve(all.size() + held.packed_count_);
  for (const auto& packed : held.packed_) {
    const auto corners = unpack(*packed, rect);
    CHECK(corners.has_value(), "the corners of a patch lie outside {}", to_string(rect));
    all.insert(all.end(), corners->begin(), corners->end());
  }
  return all;
}

void write(Writer& out, const HeldCorners& corners) {
  write(out, corners.loose_);
  out.number(corners.packed_.size());
  for (const auto& packed : corners.packed_) out.text(*packed);
}

HeldCorners read_held_corners(Reader& in, const Rect& rect) {
  HeldCorners held(read_corners(in, rect));
  for (size_t left = in.count(); left > 0 && in.ok(); --left) {
    const std::string_view packed = in.text();
    const auto corners = unpack(packed, rect);
    in.require(corners.has_value());
    if (!corners) break;
    held.packed_count_ += corners->size();
    held.packed_.push_back(std::make_shared<const std::string>(packed));
  }
  return held;
}

}  // namespace patchcensus
