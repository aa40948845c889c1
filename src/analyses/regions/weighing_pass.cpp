// A query's census of the whole landscape, for mesh_cbc. It leaves nothing in the store.
#include "analyses/census/census_workload.h"
#include "analyses/regions/across_borders.h"
#include "census/landmarks.h"
#include "merge/summary_bytes.h"

namespace patchcensus {
namespace {

// Begins what an order carries. A focus follows, or the sums.
enum class Step : uint8_t { landmarks, regions };

struct WeighedAnswer {
  WeighedSummary summary;
  WholeSums sums;
  std::vector<Landmark> landmarks;
};

// With a focus, it finds the landmarks there. Without one, it finds the sums of the regions.
using Focus = std::optional<Rect>;

class WeighingReducer final : public Reducer<WeighedAnswer> {
 public:
  WeighingReducer(const Inputs& inputs, const Focus& focus, LeafWatch& watch)
      : frame_(inputs.frame()),
        weigher_(*inputs.map, inputs.job, inputs.regions.get(), hooks_for(focus, watch)) {
    if (!focus) polygons_ = inputs.regions->placed_polygons();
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
  Weigher::Hooks hooks_for(const Focus& focus, LeafWatch& watch) {
    return {.abandoned = [&watch] { return watch.should_stop(); },
            .marked = focus.value_or(Rect()),
            .marks_of = std::bind_front(marks_on_rim_of_pack, frame_.bounds),
            .on_closed_mark =
                [this](const Mark& mark, const Patch& whole) {
                  if (!is_worth_a_landmark(mark, whole, frame_)) return;
                  landmarks_.push_back({mark.at, mark.length_cells, whole.size()});
                }};
  }

  Frame frame_;
  Weigher weigher_;
  std::span<const PlacedPolygon> polygons_;
  std::vector<Landmark> landmarks_;
};

class WeighingPass final : public Pass<WeighedAnswer> {
 public:
  WeighingPass(Inputs inputs, Focus focus) : inputs_(std::move(inputs)), focus_(focus) {}

  [[nodiscard]] WorkArea work_area(const PlanSettings& plan) const override {
    WorkArea area = census_work_area(inputs_.map, bounds(), plan);
    if (!focus_) area.weight = regions_over_fold;
    return area;
  }
  [[nodiscard]] LocalCuts local_cuts(int threads) const override {
    return CensusPass(inputs_, std::nullopt).local_cuts(threads);
  }
  Result<std::vector<std::string>> attachments(const std::vector<Part>& parts) const override {
    return polygons_for_parts(inputs_, parts);
  }

 private:
  [[nodiscard]] Rect bounds() const override { return inputs_.frame().bounds; }
  [[nodiscard]] bool stores_while_merging() const override { return false; }

  std::unique_ptr<Reducer<WeighedAnswer>> make_reducer(LeafWatch& watch) const override {
    return std::make_unique<WeighingReducer>(inputs_, focus_, watch);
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
    LeafWatch unwatched;
    WeighingReducer reducer(inputs_, focus_, unwatched);
    reducer.finish(std::exchange(whole.summary, {}));
    TRY(reducer.add(std::move(whole)));
    TRY_ASSIGN(WeighedAnswer all, reducer.take({}));
    if (focus_) return Outcome{.layers = {{encode_landmarks(std::move(all.landmarks))}}};
    Writer out;
    out.fixed(Step::regions);
    write(out, all.sums);
    return Outcome{.next_pass = out.take()};
  }

  Inputs inputs_;
  Focus focus_;
};

}  // namespace

std::string asking_for_landmarks(const Rect& focus) {
  Writer out;
  out.fixed(Step::landmarks);
  write(out, focus);
  return out.take();
}

Result<std::shared_ptr<const LocalWorkload>> pass_of_query_across_borders(
    Inputs inputs, std::string_view carried) {
  if (carried.empty()) return std::make_shared<WeighingPass>(std::move(inputs), std::nullopt);
  Reader in(carried);
  std::shared_ptr<const LocalWorkload> pass;
  if (in.fixed<Step>() == Step::landmarks) {
    pass = std::make_shared<WeighingPass>(std::move(inputs), read_rect(in));
  } else {
    pass = regions_pass(std::move(inputs), std::nullopt, read_whole_sums(in));
  }
  if (in.finished()) return pass;
  return fail(Problem::failed, "A task's order cannot be read; please report this as a bug.");
}

}  // namespace patchcensus
