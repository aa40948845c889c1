#include "analyses/tables/tables_workload.h"

#include "analyses/tables/build_table.h"
#include "base/memo.h"
#include "base/text.h"

namespace patchcensus::tables {
namespace {

// With these, the plan gives each unit a leaf of its own (exec/plan.cpp).
constexpr double cost_of_a_unit = 128;
constexpr double weight_of_a_unit = 8;

// Its work area is a row with one cell for each unit. An answer lists units and their layouts.
class TablesPass final : public Workload {
 public:
  TablesPass(IndexInputs inputs, const BuildSettings& settings,
             std::shared_ptr<const TablePlan> plan)
      : inputs_(std::move(inputs)),
        settings_(settings),
        plan_(std::move(plan)),
        pass_(parse_number<int>(inputs_.carried).value_or(0)),
        units_(is_for_squares() ? plan_->squares[pass_] : plan_->landscapes) {}

  [[nodiscard]] WorkArea work_area(const PlanSettings& /*plan*/) const override {
    const Rect row{0, 0, std::max<int64_t>(std::ssize(units_), 1), 1};
    return {.map = row,
            .bounds = row,
            .grain = {1, 1},
            .cost_of = [](const Rect&) { return cost_of_a_unit; },
            .weight = weight_of_a_unit,
            .pool_offset = static_cast<uint32_t>(plan_->head.key >> 40)};
  }

  [[nodiscard]] double share_of_the_rest() const override {
    return !is_for_squares() ? 1 : pass_ == 0 ? 0.9 : 0.5;
  }

  Result<Product> run_leaf(const Rect& rect, LeafWatch& watch) const override {
    Writer layouts;
    for (int64_t i = rect.col; i < std::min(rect.end_col(), std::ssize(units_)); ++i) {
      TRY_ASSIGN(const TableLayout layout, carry_out(units_[i], watch));
      watch.add_progress(1);
      if (is_for_squares()) continue;
      layouts.number(i);
      layouts.fixed(layout);
    }
    return Product{layouts.take(), {.stored_bytes = watch.stored_bytes}};
  }

  Result<Product> combine(const std::vector<Part>& /*parts*/,
                          const std::vector<std::string>& answers) const override {
    Product all;
    for (const std::string& answer : answers) all.bytes += answer;
    return all;
  }

  Result<Outcome> conclude(const std::string& answer) const override {
    if (is_for_squares()) return Outcome{.next_pass = std::to_string(pass_ + 1)};
    Head head = plan_->head;
    Reader in(answer);
    for (size_t i = 0; i < units_.size() && in.require(in.number() == i); ++i)
      head.landscapes[units_[i].landscape].layouts.push_back(in.fixed<TableLayout>());
    if (!in.finished())
      return fail(Problem::failed, "Some tables were lost or repeated; please report this bug.");
    TRY(inputs_.store->put(inputs_.folder + derived_head, encode(head)));
    return Outcome();
  }

 private:
  [[nodiscard]] bool is_for_squares() const { return pass_ < plan_->head.levels; }

  Result<TableLayout> carry_out(const Unit& unit, LeafWatch& watch) const {
    const Head& head = plan_->head;
    const std::string key = inputs_.folder + head.name_of(unit.landscape, unit.grouping, unit.rect);
    const int levels_below = is_for_squares() ? pass_ : plan_->levels_under(unit.rect);
    TRY_ASSIGN(const std::string object,
               build_table(inputs_, *plan_, settings_, unit, levels_below, watch));
    if (object.empty()) return TableLayout();
    TRY(inputs_.store->put(key, object));
    watch.stored_bytes += object.size();
    return decode_layout(object, head.seed_of(unit.landscape, unit.grouping, unit.rect)).value();
  }

  IndexInputs inputs_;
  BuildSettings settings_;
  std::shared_ptr<const TablePlan> plan_;
  int pass_;
  std::span<const Unit> units_;
};

}  // namespace

// A plan holds the sets' polygons, so a worker keeps it for its next task.
Result<std::shared_ptr<const Workload>> open_pass(IndexInputs inputs,
                                                  const BuildSettings& settings) {
  const auto make = [&]() -> Result<std::shared_ptr<const TablePlan>> {
    TRY_ASSIGN(TablePlan plan, plan_tables(inputs, settings));
    return std::make_shared<const TablePlan>(std::move(plan));
  };
  const std::string key = inputs.maps.front()->memo_key() + inputs.folder + inputs.request.dump();
  TRY_ASSIGN(auto plan, process_memo().open<TablePlan>(key, make));
  return std::make_shared<TablesPass>(std::move(inputs), settings, std::move(plan));
}

}  // namespace patchcensus::tables
