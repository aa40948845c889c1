#include "analyses/history/years_of_query.h"

#include <numeric>

#include "analyses/analysis.h"
#include "base/trace.h"
#include "census/edit_options.h"
#include "census/imported_map.h"
#include "census/reuse.h"

namespace patchcensus {
namespace {

// A history brings the years that were not asked for too. It may bring this much for those that
// were, which is over three times what their own cells take on real land.
constexpr uint64_t cells_for_a_byte_of_history = 4;

// And this much besides for each place. It arrives in a third of the round trip that it saves.
constexpr uint64_t spare_bytes_of_history = 2 << 20;

// It vouches for no origin, so nothing that is remembered stands in for its cells. look_alike
// depends on seeing every read.
class YearOfHistory final : public CellSource, public MapIndex {
 public:
  YearOfHistory(std::shared_ptr<PlaceHistory> history, std::shared_ptr<const PackedMap> described,
                YearsOfQuery::OpenMap open_map)
      : history_(std::move(history)),
        described_(std::move(described)),
        open_map_(std::move(open_map)),
        year_(history_->year_of(described_->folder())) {}

  [[nodiscard]] const MapInfo& info() const override { return described_->info(); }
  [[nodiscard]] Shape chunk_shape() const override { return described_->chunk_shape(); }
  [[nodiscard]] const MapIndex* index() const override { return this; }
  [[nodiscard]] const PackedMap* imported() const override { return described_.get(); }
  [[nodiscard]] std::optional<Code> uniform_code(const Rect& rect) const override {
    return history_->uniform_code(rect);
  }
  bool load_fold_of(const Rect& /*rect*/, const FoldQuery& /*query*/,
                    LoadedFold& /*fold*/) const override {
    return false;
  }
  [[nodiscard]] std::vector<RowSpan> spans_of(const Rect& rect) const override {
    return described_->spans_of(rect);
  }

  Result<> read(const Rect& rect, Cells& cells) const override {
    return read_regrouped(rect, {}, cells);
  }
  Result<> read_regrouped(const Rect& rect, const Reclass& reclass, Cells& cells) const override {
    TRY_ASSIGN(const bool is_read,
               history_->read(year_, info().sampled_classes, rect, reclass, cells));
    if (is_read) return {};
    note_route(described_->folder(), "cells");
    TRY_ASSIGN(const auto map, open_map_(described_->folder()));
    return map->read_regrouped(rect, reclass, cells);
  }

 private:
  std::shared_ptr<PlaceHistory> history_;
  std::shared_ptr<const PackedMap> described_;
  YearsOfQuery::OpenMap open_map_;
  size_t year_;
};

// A later release may read a map the other way round than the one that built the history.
Result<std::shared_ptr<const PackedMap>> open_described(Store& store, const HistoryYear& year) {
  TRY_ASSIGN(Manifest manifest, decode_description(year.description));
  TRY_ASSIGN(std::shared_ptr<const PackedMap> map,
             open_imported_map(borrowed(store), year.folder, {}, MissingIndex::use_cells,
                               std::move(manifest)));
  if (map->is_transposed()) return fail(Problem::failed, "Its cells lie the other way round.");
  return map;
}

}  // namespace

bool suits_a_history(const Job& job) {
  const auto sieve = sieve_of(job);
  return analysis_of(job).name == census_kind && (job.has_regions() || job.window) &&
         !job.crosses_borders() && (!sieve || sieve->fill) && !wants_whole_areas(job) &&
         !job.request.contains("at");
}

std::string history_of(const Order& order) {
  if (order.form == OrderForm::job || order.kind != census_kind || !order.carried.empty() ||
      order.derived.empty())
    return "";
  const auto history = std::ranges::find(order.derived.front(), history_kind, &Derived::kind);
  if (history == order.derived.front().end()) return "";
  const auto lists_it = [&](const auto& of_map) {
    return std::ranges::count(of_map, *history) > 0;
  };
  return std::ranges::all_of(order.derived, lists_it) ? history->folder : "";
}

Result<std::shared_ptr<const YearsOfQuery>> YearsOfQuery::open(const Order& order,
                                                               PlaceHistory::Terms terms,
                                                               const OpenMap& open_map) {
  const auto years = std::make_shared<YearsOfQuery>();
  TRY_ASSIGN(years->history_, PlaceHistory::open(terms, order.map_folders, order.place));
  if (!years->history_) return nullptr;
  std::vector<size_t>& year_of = years->year_of_;
  for (const std::string& folder : order.map_folders) {
    const HistoryYear& year =
        years->history_->head().years[year_of.emplace_back(years->history_->year_of(folder))];
    const auto described = terms.directories.open<PackedMap>(
        terms.folder + folder, [&] { return open_described(terms.store, year); });
    if (!described) return nullptr;
    years->maps_[folder] = std::make_shared<YearOfHistory>(years->history_, *described, open_map);
  }
  years->turns_.resize(year_of.size());
  std::iota(years->turns_.begin(), years->turns_.end(), 0);
  std::ranges::stable_sort(years->turns_, {}, [&](size_t map) { return year_of[map]; });
  return years;
}

bool YearsOfQuery::look_alike(size_t earlier, size_t later) const {
  const std::vector<HistoryYear>& years = history_->head().years;
  return describe_alike(years[year_of_[earlier]].description, years[year_of_[later]].description) &&
         history_->has_read_no_change(year_of_[earlier], year_of_[later]);
}

Result<bool> YearsOfQuery::fetch(std::span<const Rect> places) const {
  uint64_t cells = 0;
  for (const Rect& place : places) cells += place.cell_count();
  if (cells > most_cells_from_a_history) return false;
  TRY_ASSIGN(const bool is_fetched,
             history_->fetch(places, places.size() * spare_bytes_of_history +
                                         cells * maps_.size() / cells_for_a_byte_of_history));
  has_task_used_caches |= is_fetched;  // It can do without them.
  for (const auto& [folder, map] : maps_) note_route(folder, is_fetched ? history_kind : "cells");
  return is_fetched;
}

}  // namespace patchcensus
