#include "census/landmarks.h"

#include "base/shortcuts.h"
#include "packed/block.h"

namespace patchcensus {
namespace {

// One patch has many runs on a rim, so its size is written at the first of them.
std::string encode_pack(std::span<const Landmark> landmarks) {
  Writer out;
  std::map<Uint128, size_t> numbers;
  uint64_t end = landmarks.front().at / rim_cells * rim_cells;
  for (const Landmark& each : landmarks) {
    out.number(each.at - std::exchange(end, each.at + each.length_cells));
    out.number(each.length_cells);
    const auto [known, is_new] = numbers.try_emplace(each.whole_size, numbers.size());
    out.number(known->second);
    if (is_new) out.wide_number(each.whole_size);
  }
  return out.take();
}

// The list of packs comes before all their bytes, so that picking a few reads little memory.
class PackWriter {
 public:
  void add(uint64_t pack, std::string_view bytes) {
    list_.number(pack);
    list_.number(bytes.size());
    bytes_ += bytes;
  }

  [[nodiscard]] std::string take() {
    Writer out;
    if (list_.size() > 0) out.text(list_.take());
    out.raw(bytes_);
    return out.take();
  }

 private:
  Writer list_;
  std::string bytes_;
};

// False if the bytes are malformed.
bool for_each_pack(std::string_view landmarks, const auto& visit) {
  Reader bytes(landmarks);
  Reader list(landmarks.empty() ? "" : bytes.text());
  while (!list.at_end()) {
    const uint64_t pack = list.number_up_to(most_packs_across * most_packs_across);
    visit(pack, bytes.raw(list.number()));
  }
  return list.ok() && bytes.finished();
}

const Landmark* landmark_at(uint64_t at, const std::vector<Landmark>& landmarks) {
  const auto next = std::ranges::upper_bound(landmarks, at, {}, &Landmark::at);
  return next != landmarks.begin() && at < next[-1].at + next[-1].length_cells ? &next[-1]
                                                                               : nullptr;
}

void settle_marked(WeighedSummary& known, const std::vector<Landmark>& landmarks,
                   Weigher& weigher) {
  std::vector<const Landmark*> of_patch(known.open.size());
  for (const Mark& mark : known.marks) {
    if (of_patch[mark.patch] == nullptr) of_patch[mark.patch] = landmark_at(mark.at, landmarks);
  }
  std::erase_if(known.shares, [&](const Share& share) {
    const Landmark* const found = of_patch[share.patch];
    if (found == nullptr) return false;
    note_taken(Shortcut::landmark);
    weigher.settle(share, known.open[share.patch].code, found->whole_size);
    return true;
  });
}

}  // namespace

bool is_worth_a_landmark(const Mark& mark, const Patch& whole, const Frame& frame) {
  if (whole.area_cells >= block_side) return true;
  const auto side = static_cast<Side>(mark.at % rim_cells / pack_side);
  const Rect pack = intersect(pack_of_place(mark.at), frame.bounds);
  return frame.wraps && line_of(side, pack) == line_of(side, frame.bounds);
}

std::string encode_landmarks(std::vector<Landmark> landmarks) {
  std::ranges::sort(landmarks, {}, &Landmark::at);
  PackWriter out;
  for (auto begin = landmarks.begin(); begin != landmarks.end();) {
    const uint64_t pack = begin->at / rim_cells;
    const auto end = std::find_if(
        begin, landmarks.end(), [&](const Landmark& each) { return each.at / rim_cells != pack; });
    out.add(pack, encode_pack({std::exchange(begin, end), end}));
  }
  return out.take();
}

Result<std::vector<Landmark>> decode_landmarks(std::string_view bytes) {
  bool is_sound = true;
  std::vector<Landmark> landmarks;
  const auto decode_pack = [&](uint64_t pack, std::string_view of_pack) {
    uint64_t at = pack * rim_cells;
    Reader in(of_pack);
    for (std::vector<Uint128> sizes; !in.at_end();) {
      at += in.number_up_to(rim_cells);
      const auto length_cells = static_cast<uint32_t>(in.number_up_to(pack_side));
      const size_t number = in.number_up_to(sizes.size());
      if (number == sizes.size()) sizes.push_back(in.wide_number());
      landmarks.push_back({std::exchange(at, at + length_cells), length_cells, sizes[number]});
    }
    is_sound &= in.ok();
  };
  if (for_each_pack(bytes, decode_pack) && is_sound) return landmarks;
  return fail(Problem::failed, "The landmarks cannot be read; please report this as a bug.");
}

// A patch cannot leave the packs that the region lies in without meeting their rims.
std::string landmarks_for(const Rect& place, std::string_view landmarks) {
  PackWriter out;
  for_each_pack(landmarks, [&](uint64_t pack, std::string_view of_pack) {
    if (!intersect(pack_of_place(pack * rim_cells), place).empty()) out.add(pack, of_pack);
  });
  return out.take();
}

Result<> follow_to_landmarks(Weigher& weigher, const Rect& box,
                             std::span<const PlacedPolygon> polygons, const Rect& bounds,
                             const std::vector<Landmark>& landmarks) {
  TRY_ASSIGN(WeighedSummary known, weigher.follow(box, polygons, bounds, [&](WeighedSummary& part) {
    settle_marked(part, landmarks, weigher);
  }));
  if (!known.shares.empty()) weigher.finish(std::move(known));
  return {};
}

Result<WholeSums> sum_by_landmarks(const CellSource& source, const Job& job, const RegionSet& set,
                                   std::string_view landmarks, std::function<bool()> abandoned) {
  TRY_ASSIGN(const auto decoded, decode_landmarks(landmarks));
  const Rect bounds = job.frame(source.info()).bounds;
  Weigher weigher(source, job, &set, {.abandoned = std::move(abandoned), .marked = bounds});
  TRY(follow_to_landmarks(weigher, set.bounds(), set.placed_polygons(), bounds, decoded));
  return std::move(weigher.sums);
}

}  // namespace patchcensus
