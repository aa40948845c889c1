#include "analyses/tables/tables_workload.h"

#include "analyses/tables/build_sizes.h"
#include "analyses/tables/build_table.h"
#include "base/memo.h"
#include "base/text.h"

namespace patchcensus::tables {
namespace {

// With these, the plan gives each unit a leaf of its own (exec/plan.cpp).
constexpr double cost_of_a_unit = 128;
constexpr double weight_of_a_unit = 8;

constexpr const char* head_so_far = "scratch-head";

// Its work area is a row with one cell for each unit. An answer lists units with their layouts, or
// on the way down, the groupings that were given up.
//
// A pass is told its number, a colon, and on the way down a 1 for each grouping that still counts.
class TablesPass final : public Workload {
 public:
  TablesPass(IndexInputs inputs, const BuildSettings& settings,
             std::shared_ptr<const TablePlan> plan)
      : inputs_(std::move(inputs)), settings_(settings), plan_(std::move(plan)) {
    const std::string& carried = inputs_.carried;
    const size_t colon = std::min(carried.find(':'), carried.size());
    pass_ = parse_number<int>(carried.substr(0, colon)).value_or(0);
    counting_ = carried.substr(std::min(colon + 1, carried.size()));
    level_ = goes_down() ? 2 * top() + 1 - pass_ : pass_;
    for (const Unit& unit : level_ < top() ? plan_->squares[level_] : plan_->landscapes) {
      if (!goes_down() || (unit.landscape == 0 && counting_.at(unit.grouping) == '1'))
        units_.push_back(unit);
    }
  }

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
    return level_ > 0 ? 0.1 : goes_down() ? 1 : 0.8;
  }

  Result<Product> run_leaf(const Rect& rect, LeafWatch& watch) const override {
    Writer out;
    for (int64_t i = rect.col; i < std::min(rect.end_col(), std::ssize(units_)); ++i) {
      if (goes_down()) {
        TRY_ASSIGN(const bool is_built, build_sizes(inputs_, *plan_, units_[i], level_, watch));
        if (!is_built) out.number(units_[i].grouping);
      } else {
        TRY_ASSIGN(const TableLayout layout, store_table(units_[i], watch));
        if (level_ == top()) out.number(i);
        if (level_ == top()) out.fixed(layout);
      }
      watch.add_progress(1);
    }
    return Product{out.take(), {.stored_bytes = watch.stored_bytes}};
  }

  Result<Product> combine(const std::vector<Part>& /*parts*/,
                          const std::vector<std::string>& answers) const override {
    Product all;
    for (const std::string& answer : answers) all.bytes += answer;
    return all;
  }

  Result<Outcome> conclude(const std::string& answer) const override {
    if (goes_down()) return conclude_sizes(answer);
    return level_ < top() ? next_pass("") : conclude_landscapes(answer);
  }

 private:
  [[nodiscard]] int top() const { return plan_->head.levels; }
  [[nodiscard]] bool goes_down() const { return pass_ > top(); }
  [[nodiscard]] Outcome next_pass(const std::string& counting) const {
    return {.next_pass = fmt::format("{}:{}", pass_ + 1, counting)};
  }

  Result<TableLayout> store_table(const Unit& unit, LeafWatch& watch) const {
    const Head& head = plan_->head;
    const std::string key = inputs_.folder + head.name_of(unit.landscape, unit.grouping, unit.rect);
    const int levels_below = level_ < top() ? level_ : plan_->levels_under(unit.rect);
    TRY_ASSIGN(const std::string object,
               build_table(inputs_, *plan_, settings_, unit, levels_below, watch));
    if (object.empty()) return TableLayout();
    TRY(inputs_.store->put(key, object));
    watch.stored_bytes += object.size();
    return decode_layout(object, head.seed_of(unit.landscape, unit.grouping, unit.rect)).value();
  }

  // A map of one pack has no rims on which to store whole sizes.
  Result<Outcome> conclude_landscapes(const std::string& answer) const {
    Head head = plan_->head;
    Reader in(answer);
    for (size_t i = 0; i < units_.size() && in.require(in.number() == i); ++i)
      head.landscapes[units_[i].landscape].layouts.push_back(in.fixed<TableLayout>());
    if (!in.finished())
      return fail(Problem::failed, "Some tables were lost or repeated; please report this bug.");
    const TabledLandscape& whole = head.landscapes.front();
    std::string counting;
    for (const TableLayout& layout : whole.layouts) {
      const bool has_rims = std::max(whole.box.cols, whole.box.rows) > head.pack_side;
      counting += layout.has_table() && has_rims ? '1' : '0';
    }
    head.has_whole_sizes.resize(counting.size());
    const bool is_done = counting.find('1') == std::string::npos;
    TRY(inputs_.store->put(inputs_.folder + (is_done ? derived_head : head_so_far), encode(head)));
    return is_done ? Outcome() : next_pass(counting);
  }

  Result<Outcome> conclude_sizes(const std::string& answer) const {
    std::string counting = counting_;
    for (Reader in(answer); !in.at_end();) counting[in.number_up_to(counting.size() - 1)] = '0';
    if (level_ > 0) return next_pass(counting);
    TRY_ASSIGN(const std::string bytes, inputs_.store->get(inputs_.folder + head_so_far));
    auto head = decode_head(bytes, *inputs_.maps.front());
    if (!head) return fail(Problem::damaged, "{}{} is damaged.", inputs_.folder, head_so_far);
    for (size_t i = 0; i < counting.size(); ++i) head->has_whole_sizes[i] = counting[i] == '1';
    TRY(inputs_.store->put(inputs_.folder + derived_head, encode(*head)));
    return Outcome();
  }

  IndexInputs inputs_;
  BuildSettings settings_;
  std::shared_ptr<const TablePlan> plan_;
  int pass_ = 0;
  int level_ = 0;  // Of its units. The landscapes lie above the highest squares.
  std::string counting_;
  std::vector<Unit> units_;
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
