#include "measuring/measure_set.h"

#include "base/shortcuts.h"
#include "measuring/known_shapes.h"

namespace patchcensus {
namespace {

void tidy(std::span<double> row) {
  for (double& value : row) value = std::isfinite(value) ? value + 0.0 : undefined;
}

}  // namespace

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

bool MeasureChoice::names_nearest() const {
  return std::ranges::any_of(items, [](const Item& item) {
    return item.in_table && all_measures()[item.measure].needs.nearest;
  });
}

MeasureSet::~MeasureSet() = default;

MeasureSet::MeasureSet(const MeasureChoice& choice, const PatchFilter& filter,
                       const MeasureContext& context)
    : choice_(choice), filter_(filter), context_(context) {
  for (const auto& item : choice.items) {
    const MeasureKind& kind = all_measures()[item.measure];
    if (kind.is_defined_on(context_.map.cell)) {
      const bool by_shape = kind.follows_shape && kind.columns.size() == 1 && !context_.map.ground;
      columns_.insert(by_shape ? columns_.begin() : columns_.end(),
                      {measures_.size(), row_width_, kind.columns.size()});
      shape_measures_ += by_shape ? 1 : 0;
    }
    row_width_ += kind.columns.size();
    measures_.push_back(kind.make(context_));
  }
  if (shape_measures_ > 0) known_shapes_ = std::make_unique<KnownShapes>();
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
  static constexpr Patch no_sums;
  std::array<double, 2> centre{};
  if (centre_finder_) centre_finder_->measure_whole(piece, {no_sums, piece.patch}, centre);
  return centre;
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
  const std::span<double> row = add_row(patch.sums, rows);
  for (const auto [i, first, count] : columns_) {
    measures_[i]->finish({*states[i], index}, patch, row.subspan(first, count));
  }
  tidy(row);
}

void MeasureSet::finish_whole(std::span<const CellRun> runs, const Rect& box, const Cells& cells,
                              const Rect& tile, const Patch& sums, Nearest nearest, Place group,
                              MeasuredRows& rows) const {
  PatchFacts facts{sums.first, sums.code, sums.area_cells, sums.size(), box, {}, group};
  const PatchPiece piece{runs, box, cells, facts, tile};
  const auto small = known_shapes_ ? SmallShape::of(piece) : std::nullopt;
  const auto [known, is_known] =
      small ? known_shapes_->find(*small, shape_measures_) : std::pair<double*, bool>();
  if (is_known) note_taken(Shortcut::known_shape);
  if (!is_known) facts.centre = centre_of(piece);
  const std::span<double> row = add_row(sums, rows);
  for (const auto [i, first, count] : std::span(columns_).subspan(is_known ? shape_measures_ : 0)) {
    measures_[i]->measure_whole(piece, {sums, facts, nearest}, row.subspan(first, count));
  }
  for (size_t i = 0; small && i < shape_measures_; ++i) {
    double& value = row[columns_[i].first];
    known[i] = value = is_known ? known[i] : value;
  }
  tidy(row);
}

std::span<double> MeasureSet::add_row(const Patch& sums, MeasuredRows& rows) const {
  rows.patches.push_back(sums);
  for (size_t i = 0; i < row_width_; ++i) rows.values.push_back(undefined);
  return std::span(rows.values).last(row_width_);
}

void MeasureSet::finish_from_sums(std::span<const Patch> patches, MeasuredRows& rows) const {
  const StateColumns states = blank_states(1);
  for (const Patch& patch : patches) finish(states, 0, {patch, {}}, rows);
}

}  // namespace patchcensus
