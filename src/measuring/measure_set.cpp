#include "measuring/measure_set.h"

namespace patchcensus {

MeasureChoice::Item& MeasureChoice::include(size_t measure, Connectivity rule) {
  const auto found = std::ranges::find(items, measure, &Item::measure);
  if (found != items.end()) return *found;
  const MeasureKind& kind = all_measures()[measure];
  needs |= kind.needs;
  if (rule == Connectivity::four) needs |= kind.four_way_needs;
  if (kind.make_centre_finder != nullptr) centred = measure;
  return items.emplace_back(Item{measure});
}

std::vector<std::string> MeasureChoice::table_columns() const {
  std::vector<std::string> names;
  for (const Item& item : items) {
    const std::vector<std::string>& own = all_measures()[item.measure].columns;
    if (item.in_table) names.insert(names.end(), own.begin(), own.end());
  }
  return names;
}

MeasureSet::MeasureSet(const MeasureChoice& choice, const PatchFilter& filter,
                       const MeasureContext& context)
    : choice_(choice), filter_(filter), context_(context) {
  for (const auto& item : choice.items) {
    measures_.push_back(all_measures()[item.measure].make(context_));
  }
  if (!choice.centred) return;
  centre_finder_ = all_measures()[*choice.centred].make_centre_finder(context_);
  if (is_scouting()) measures_.push_back(std::move(centre_finder_));
}

std::array<double, 2> MeasureSet::centre_from(const Measure& finder, Measure::At state,
                                              const PatchFacts& patch) {
  std::array<double, 2> centre{};
  finder.finish(state, {{}, patch}, centre);
  return centre;
}

std::array<double, 2> MeasureSet::centre_of(const PatchPiece& piece) const {
  if (!centre_finder_) return {};
  const auto state = centre_finder_->blank_states(1);
  centre_finder_->add({*state}, piece, 0);
  return centre_from(*centre_finder_, {*state}, piece.patch);
}

std::array<double, 2> MeasureSet::centre_of(const PlainPatch& patch) const {
  if (!centre_finder_) return {};
  const auto state = centre_finder_->blank_states(1);
  centre_finder_->add_plainly({*state}, patch);
  return centre_from(*centre_finder_, {*state}, patch.facts);
}

void MeasureSet::list_link(const PatchFacts& from, const PatchFacts& to, double squared,
                           LinkEnds ends, MeasuredRows& rows) const {
  if (!needs().links || from.code != to.code || !keeps(from) || !keeps(to)) return;
  rows.links.push_back({from.code, from.first, to.first, context_.ruler.metres(squared), ends});
}

StateColumns MeasureSet::blank_states(size_t count) const {
  StateColumns states;
  states.reserve(measures_.size());
  for (const auto& measure : measures_) states.push_back(measure->blank_states(count));
  return states;
}

void MeasureSet::finish(const StateColumns& states, size_t index, const FinishedPatch& patch,
                        MeasuredRows& rows) const {
  if (is_scouting()) {
    PatchFacts& facts = rows.facts.emplace_back(patch.facts);
    if (choice_.centred) facts.centre = centre_from(*measures_[0], {*states[0], index}, facts);
    return;
  }
  rows.patches.push_back(patch.sums);
  for_each([&](const Measure& measure, size_t i) {
    const MeasureKind& kind = all_measures()[choice_.items[i].measure];
    rows.values.insert(rows.values.end(), kind.columns.size(), undefined);
    if (!kind.is_defined_on(context_.map.cell)) return;
    const auto values = std::span(rows.values).last(kind.columns.size());
    measure.finish({*states[i], index}, patch, values);
    for (double& value : values) value = std::isfinite(value) ? value + 0.0 : undefined;
  });
}

void MeasureSet::finish_from_sums(std::span<const Patch> patches, MeasuredRows& rows) const {
  const StateColumns states = blank_states(1);
  for (const Patch& patch : patches) finish(states, 0, {patch, {}}, rows);
}

}  // namespace patchcensus
