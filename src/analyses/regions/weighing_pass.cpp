// A query's passes for mesh_cbc. They leave nothing in the store (journal/landmarks.md).
//
// The first weighs the packs that the regions lie in. While any of their patches is still open,
// another follows it through a wider rectangle, and reads only the rims of that patch's class.
#include "analyses/census/census_workload.h"
#include "analyses/regions/across_borders.h"
#include "analyses/tables/stored_sizes.h"
#include "base/shortcuts.h"
#include "census/landmarks.h"
#include "grid/grid_bytes.h"
#include "merge/summary_bytes.h"

namespace patchcensus {
namespace {

// Begins what an order carries. A Weighing follows, or the sums.
enum class Step : uint8_t { weighing, regions, stored_sizes };

// Each pass is three times as wide as the last, but reaches at least so many cells further. If that
// is over a fifth of the landscape, it takes all.
constexpr int64_t least_growth = 2 * pack_side;
constexpr uint64_t widest_parts_in_landscape = 5;

// They travel with every task. With more, it begins again on the whole landscape.
constexpr size_t most_anchors = 10'000;

// Times a plain census.
constexpr double weight_of_rims = 1.0 / 16;

struct WeighedAnswer {
  WeighedSummary summary;
  WholeSums sums;
  std::vector<Landmark> landmarks;
};

// What one pass does.
struct Weighing {
  Rect rect;
  Rect focus;                   // If there is one, it finds the landmarks there, and no sums.
  WholeSums sums;               // That earlier passes have found.
  std::vector<Anchor> anchors;  // What they have left open. These stand in for the polygons.
};

std::string carrying(const Weighing& weighing) {
  Writer out;
  out.fixed(Step::weighing);
  write(out, weighing.rect);
  write(out, weighing.focus);
  write(out, weighing.sums);
  out.number(weighing.anchors.size());
  for (const Anchor& anchor : weighing.anchors) {
    out.number(anchor.at);
    write_code(out, anchor.code);
    out.number(anchor.region);
    out.wide_number(anchor.size);
  }
  return out.take();
}

Weighing read_weighing(Reader& in) {
  Weighing weighing{read_rect(in), read_rect(in), read_whole_sums(in)};
  weighing.anchors.resize(in.count());
  for (Anchor& anchor : weighing.anchors) {
    anchor = {in.number(), read_code(in), static_cast<uint32_t>(in.number()), in.wide_number()};
  }
  return weighing;
}

class WeighingReducer final : public Reducer<WeighedAnswer> {
 public:
  WeighingReducer(const Inputs& inputs, const Weighing& weighing, LeafWatch& watch)
      : frame_(inputs.frame()),
        weigher_(*inputs.map, inputs.job, inputs.regions.get(), hooks_for(weighing, watch)) {
    if (weighing.focus.empty() && weighing.anchors.empty()) {
      polygons_ = inputs.regions->placed_polygons();
    }
  }

  Result<WeighedSummary> leaf(const Rect& rect) override { return weigher_.weigh(rect, polygons_); }
  Result<WeighedSummary> join(WeighedSummary first, WeighedSummary second) override {
    return weigher_.join(std::move(first), second);
  }
  void finish(WeighedSummary whole) { weigher_.finish(std::move(whole)); }

  Result<> add(WeighedAnswer other) override {
    for (const auto& [region, sums] : other.sums) {
      for (const auto& [code, sum] : sums) weigher_.sums[region][code] += sum;
    }
    landmarks_.insert(landmarks_.end(), other.landmarks.begin(), other.landmarks.end());
    return {};
  }

  Result<WeighedAnswer> take(WeighedSummary summary) override {
    return WeighedAnswer{std::move(summary), std::move(weigher_.sums), std::move(landmarks_)};
  }

 private:
  Weigher::Hooks hooks_for(const Weighing& weighing, LeafWatch& watch) {
    return {.abandoned = [&watch] { return watch.should_stop(); },
            .marked = weighing.focus,
            .on_closed_mark =
                [this](const Mark& mark, const Patch& whole) {
                  if (!is_worth_a_landmark(mark, whole, frame_)) return;
                  landmarks_.push_back({mark.at, mark.length_cells, whole.size()});
                },
            .anchors = weighing.anchors};
  }

  Frame frame_;
  Weigher weigher_;
  std::span<const PlacedPolygon> polygons_;
  std::vector<Landmark> landmarks_;
};

class WeighingPass final : public Pass<WeighedAnswer> {
 public:
  WeighingPass(Inputs inputs, Weighing weighing)
      : inputs_(std::move(inputs)), weighing_(std::move(weighing)) {}

  [[nodiscard]] WorkArea work_area(const PlanSettings& plan) const override {
    WorkArea area = census_work_area(inputs_.map, bounds(), plan);
    const bool has_polygons = weighing_.focus.empty() && weighing_.anchors.empty();
    area.weight = has_polygons ? regions_over_fold : weight_of_rims;
    return area;
  }
  [[nodiscard]] LocalCuts local_cuts(int /*threads*/) const override {
    return {bounds(), inputs_.map->chunk_shape(), false, 16 * pack_side * pack_side};
  }
  Result<std::vector<std::string>> attachments(const std::vector<Part>& parts) const override {
    return polygons_for_parts(inputs_, parts);
  }

 private:
  [[nodiscard]] Rect bounds() const override { return weighing_.rect; }
  [[nodiscard]] bool stores_while_merging() const override { return false; }

  std::unique_ptr<Reducer<WeighedAnswer>> make_reducer(LeafWatch& watch) const override {
    return std::make_unique<WeighingReducer>(inputs_, weighing_, watch);
  }

  [[nodiscard]] std::string encode(const WeighedAnswer& answer) const override {
    Writer out;
    write(out, static_cast<const patchcensus::Summary&>(answer.summary));
    out.number(answer.summary.shares.size());
    for (const Share& share : answer.summary.shares) {
      out.number(share.patch);
      out.number(share.region);
      out.wide_number(share.size);
    }
    out.number(answer.summary.marks.size());
    for (uint64_t last = 0; const Mark& mark : answer.summary.marks) {
      out.signed_number(static_cast<int64_t>(mark.at - std::exchange(last, mark.at)));
      out.number(mark.length_cells);
      out.number(mark.patch);
    }
    write(out, answer.sums);
    out.text(encode_landmarks(answer.landmarks));
    return out.take();
  }

  Result<WeighedAnswer> decode(const Rect& rect, std::string_view bytes) const override {
    Reader in(bytes);
    WeighedSummary summary{read_summary(in, inputs_.frame())};
    const auto below = [&](size_t end) {
      const uint64_t number = in.number();
      return static_cast<uint32_t>(in.require(number < end) ? number : 0);
    };
    summary.shares.resize(in.count());
    for (Share& share : summary.shares) {
      share = {below(summary.open.size()), below(inputs_.regions->size()), in.wide_number()};
    }
    summary.marks.resize(in.count());
    for (uint64_t at = 0; Mark & mark : summary.marks) {
      at += in.signed_number();
      mark = {at, below(pack_side + 1), below(summary.open.size())};
    }
    WholeSums sums = read_whole_sums(in);
    auto landmarks = decode_landmarks(in.text());
    if (in.finished() && landmarks && summary.rect == rect) {
      return WeighedAnswer{std::move(summary), std::move(sums), std::move(*landmarks)};
    }
    return fail(Problem::failed, "The answer for {} cannot be read; please report this as a bug.",
                to_string(rect));
  }

  Result<Outcome> finish(WeighedAnswer whole) const override {
    const Rect landscape = inputs_.frame().bounds;
    LeafWatch unwatched;
    WeighingReducer reducer(inputs_, weighing_, unwatched);
    Weighing next;
    if (bounds() == landscape) {
      reducer.finish(std::exchange(whole.summary, {}));
    } else {
      next.anchors = take_anchors(landscape, whole.summary);
    }
    TRY(reducer.add(std::move(whole)));
    TRY(reducer.add({.sums = weighing_.sums}));
    TRY_ASSIGN(WeighedAnswer all, reducer.take({}));
    if (!weighing_.focus.empty()) {
      return Outcome{.layers = {{encode_landmarks(std::move(all.landmarks))}}};
    }
    if (next.anchors.size() > most_anchors) {
      note_taken(Shortcut::weighing_begun_again);
      return Outcome{.next_pass = carrying({landscape})};
    }
    if (next.anchors.empty()) {
      Writer out;
      out.fixed(Step::regions);
      write(out, all.sums);
      return Outcome{.next_pass = out.take()};
    }
    next.sums = std::move(all.sums);
    const Rect last = bounds();
    const Rect wider = grown(last, std::max({least_growth, last.cols, last.rows}));
    next.rect = intersect(rounded_out(wider, pack_side), landscape);
    if (next.rect.cell_count() > landscape.cell_count() / widest_parts_in_landscape)
      next.rect = landscape;
    return Outcome{.next_pass = carrying(next)};
  }

  Inputs inputs_;
  Weighing weighing_;
};

}  // namespace

std::string asking_for_landmarks(const Rect& landscape, const Rect& focus) {
  return carrying({landscape, focus});
}

Result<std::shared_ptr<const LocalWorkload>> pass_of_query_across_borders(
    Inputs inputs, std::string_view carried) {
  const std::string by_stored_sizes(1, static_cast<char>(Step::stored_sizes));
  if (carried == by_stored_sizes)
    return regions_pass(std::move(inputs), {}, {}, {.has_whole_sizes = true});
  if (carried.empty() && inputs.is_root && tables::has_stored_sizes(inputs))
    return tables::idle_pass(inputs.bounds(),
                             [=] { return Outcome{.next_pass = by_stored_sizes}; });
  Reader in(carried);
  std::shared_ptr<const LocalWorkload> pass;
  if (carried.empty()) {
    const Rect packs = intersect(rounded_out(inputs.bounds(), pack_side), inputs.frame().bounds);
    pass = std::make_shared<WeighingPass>(std::move(inputs), Weighing{packs});
  } else if (in.fixed<Step>() == Step::weighing) {
    pass = std::make_shared<WeighingPass>(std::move(inputs), read_weighing(in));
  } else {
    pass = regions_pass(std::move(inputs), std::nullopt, read_whole_sums(in));
  }
  if (in.finished()) return pass;
  return fail(Problem::failed, "A task's order cannot be read; please report this as a bug.");
}

}  // namespace patchcensus
