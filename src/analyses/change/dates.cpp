#include "analyses/change/dates.h"

#include "analyses/census/census_workload.h"
#include "analyses/change/fate_pass.h"
#include "store/promised.h"

namespace patchcensus {
namespace {

constexpr FormatTag census_tag = "PCdat001";

std::string census_key(const Inputs& of_date) {
  return of_date.scratch + "census";
}

// The census of one date. If the job wants fates, it is cut into the same leaves as the pass that
// finds them, and keeps its summaries for that pass. Otherwise it is cut along the shards of its
// own map, whose indexes the workers have in their caches.
class DateCensus final : public CensusPass {
 public:
  DateCensus(Inputs of_date, std::optional<MedianPass> medians, Inputs both, CensusStage stage)
      : CensusPass(std::move(of_date), std::move(medians)),
        both_(std::move(both)),
        stage_(std::move(stage)),
        has_fates_(both_.job.request.contains(fates_output)) {}

  [[nodiscard]] WorkArea work_area(const PlanSettings& plan) const override {
    return has_fates_ ? fate_work_area(both_, plan) : CensusPass::work_area(plan);
  }
  [[nodiscard]] LocalCuts local_cuts(int threads) const override {
    return has_fates_ ? fate_cuts(both_) : CensusPass::local_cuts(threads);
  }
  [[nodiscard]] double share_of_the_rest() const override {
    return 0.15 * CensusPass::share_of_the_rest();
  }

 private:
  [[nodiscard]] bool keeps_summaries() const override {
    return (has_fates_ && !is_repeated()) || CensusPass::keeps_summaries();
  }
  Result<> keep(const std::vector<Part>& parts,
                const std::vector<Summary>& summaries) const override {
    if (CensusPass::keeps_summaries()) return CensusPass::keep(parts, summaries);
    return tree_for_fates(stage_.date, both_).keep(parts, as_one_landscape(summaries));
  }

  Result<Outcome> finish(CensusAnswer whole) const override {
    TRY_ASSIGN(Outcome census, CensusPass::finish(std::move(whole)));
    if (census.next_pass) return Outcome{.next_pass = stage_.name + *census.next_pass};
    Writer out;
    out.text(census_key(inputs_));  // So that another object cannot pass for this one.
    out.text(on_one_line(census.document));
    TRY(inputs_.store->put(census_key(inputs_), seal(census_tag, out.take())));
    return Outcome{.next_pass = stage_.next};
  }

  Inputs both_;
  CensusStage stage_;
  bool has_fates_;
};

}  // namespace

Inputs inputs_at(Date date, Inputs inputs) {
  if (date == after) inputs.map = inputs.further_maps.front();
  inputs.further_maps.clear();
  inputs.outputs.clear();
  inputs.scratch += fmt::format("{}-", date_names[date]);
  // A class that only one of the maps lacks is no mistake.
  inputs.absent_classes = [] { return std::set<Code>(); };
  return inputs;
}

Result<PassPointer> census_pass_of(const Inputs& inputs, const CensusStage& stage,
                                   std::string_view carried) {
  Inputs of_date = inputs_at(stage.date, inputs);
  if (of_date.job.measures.needs.whole_patches && carried.empty()) {
    of_date.job = of_date.job.for_scouting();
  }
  TRY_ASSIGN(auto medians, MedianPass::open(of_date, carried));
  return std::make_shared<DateCensus>(std::move(of_date), std::move(medians), inputs, stage);
}

Result<Json> stored_census(Date date, const Inputs& inputs) {
  const std::string key = census_key(inputs_at(date, inputs));
  const auto decode = [&](std::string_view bytes) -> Result<Json> {
    TRY_ASSIGN(const std::string_view body, unseal(census_tag, bytes));
    Reader in(body);
    in.require(in.text() == key);
    Json census = Json::parse(in.text(), nullptr, false);
    if (in.finished() && census.is_object()) return census;
    return fail(Problem::damaged, "is not a well-formed part of this job");
  };
  return read_promised(*inputs.store, key, submit_again, decode);
}

}  // namespace patchcensus
