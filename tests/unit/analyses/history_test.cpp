// Queries that a history answers, against the same queries on the maps' own cells.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <numeric>
#include <random>
#include <thread>

#include "analyses/layer_orders.h"
#include "analyses/whole_query.h"
#include "analyses/workloads.h"
#include "history/history_format.h"
#include "packed/write_map.h"
#include "store/forwarding_store.h"
#include "store/memory_store.h"
#include "support/drawn_map.h"
#include "synth/synth.h"

namespace patchcensus {
namespace {

// Notes the keys of each round trip.
class TripsStore final : public ForwardingStore {
 public:
  explicit TripsStore(Store& objects) : ForwardingStore(objects), objects_(objects) {}

  Result<std::string> get(const std::string& key) override { return get_range(key, 0, UINT64_MAX); }
  Result<std::string> get_range(const std::string& key, uint64_t offset,
                                uint64_t size_bytes) override {
    return get_ranges(std::array{StoreRange{key, offset, size_bytes}}).front();
  }
  std::vector<Result<std::string>> get_ranges(std::span<const StoreRange> ranges) override {
    if (!ranges.empty()) trips.emplace_back();
    for (const StoreRange& range : ranges) trips.back().push_back(range.key);
    if (is_away) return {ranges.size(), fail(Problem::unavailable, "The store is away.")};
    return objects_.get_ranges(ranges);
  }

  [[nodiscard]] bool has_read_a_map() const {
    const auto is_of_a_map = [](const std::string& key) { return key.starts_with("maps/"); };
    return std::ranges::any_of(trips,
                               [&](auto& keys) { return std::ranges::any_of(keys, is_of_a_map); });
  }

  std::vector<std::vector<std::string>> trips;
  bool is_away = false;

 private:
  Store& objects_;
};

// As a lead and its workers would, with one level of parts.
Result<Outcome> run_order(Workloads& workloads, Order order, const PlanSettings& plan = {}) {
  Outcome outcome{.next_pass = ""};
  while (outcome.next_pass) {
    order.carried = *outcome.next_pass;
    TRY_ASSIGN(const auto pass, workloads.open(order, plan));
    const WorkArea area = pass->work_area(plan);
    const Plan cuts(area, plan);
    const std::vector<Part> parts = cuts.parts_of(cuts.root());
    std::vector<std::string> answers;
    for (const Part& part : parts) {
      LeafWatch watch;
      TRY_ASSIGN(Product leaf, workloads.run_leaf(order, plan, {part.branch.rect}, watch));
      answers.push_back(std::move(leaf.bytes));
    }
    TRY_ASSIGN(const Product whole, pass->combine(parts, answers));
    TRY_ASSIGN(outcome, pass->conclude(whole.bytes));
  }
  return outcome;
}

class HistoryOfSeries : public testing::Test {
 protected:
  void add_year(const CellSource& source) {
    maps.push_back(fmt::format("maps/{}/", maps.size()));
    whole = source.info().rect();
    ASSERT_TRUE(write_packed_map(source, {objects, maps.back()}, 2));
  }

  // An island where four pages meet, in a sea of no-data.
  void add_island(uint64_t seed = 1) {
    for (const int year : {1985, 1986, 1990, 2020})
      add_year(*open_synthetic({"country", {300'000, 280'000}, seed, year, island}).value());
  }

  Result<Outcome> build(const std::string& into) {
    Workloads builder(borrowed<Store>(objects), {});
    return run_order(
        builder,
        {.kind = history_kind, .request = "{}", .map_folders = maps, .output_folder = into});
  }

  [[nodiscard]] Order order_for(const Rect& window, Json request = Json::object(),
                                std::vector<size_t> years = {0, 1, 2, 3}) const {
    request["window"] = {window.col, window.row, window.cols, window.rows};
    Order order{.kind = census_kind,
                .request = request.dump(),
                .form = OrderForm::whole_query,
                .place = window};
    for (const size_t year : years) {
      order.map_folders.push_back(maps[year]);
      order.layers.push_back({std::to_string(year)});
      order.derived.push_back({{history_kind, folder}});
    }
    return order;
  }

  // Each layer's text. A new thread holds no blocks.
  Result<std::vector<std::string>> ask(Workloads& workloads, const Order& order) {
    Result<Outcome> outcome;
    store.trips.clear();
    std::jthread([&] {
      LeafWatch watch;
      outcome = order.form == OrderForm::whole_query
                    ? workloads.run_leaf(order, {}, {whole}, watch).and_then([&](auto product) {
                        return outcome_of_query(order.layers.size(), product.bytes);
                      })
                    : run_order(workloads, order);
      reported = bad_derived_of_thread;
      cells_labeled = watch.cells_done;
    }).join();
    TRY(outcome);
    std::vector<std::string> texts = outcome->entry_texts;
    for (const LayerResult& layer : outcome->layers) texts.push_back(layer.document + layer.run);
    return texts;
  }

  void expect_the_plain_answer(const Order& order) {
    Order plain = order;
    plain.derived.clear();
    Workloads without(borrowed<Store>(objects), {});
    const auto expected = ask(without, plain);
    const auto found = ask(*worker, order);
    ASSERT_TRUE(expected) << expected.error().message;
    ASSERT_TRUE(found) << found.error().message;
    EXPECT_TRUE(*found == *expected) << order.request;
  }

  void restart(uint64_t task_bytes = UINT64_MAX) {
    worker =
        std::make_unique<Workloads>(borrowed<Store>(store), WorkerCache(), S3Sources(), task_bytes);
  }

  std::vector<std::string> objects_in(const std::string& some_folder) {
    const std::vector<ObjectInfo> listed = objects.list(some_folder).value();
    std::vector<std::string> names(listed.size());
    for (size_t i = 0; i < names.size(); ++i) names[i] = listed[i].key.substr(some_folder.size());
    return names;
  }

  static constexpr int64_t corner = history_page.cols;
  const Rect island{corner - 1500, corner - 1200, 2700, 2300};
  const Rect round_the_corner{corner - 200, corner - 200, 400, 400};
  const std::string folder = "indexes/a/";
  MemoryStore objects;
  TripsStore store{objects};
  std::vector<std::string> maps;
  Rect whole;
  std::vector<std::string> reported;
  uint64_t cells_labeled = 0;
  std::unique_ptr<Workloads> worker =
      std::make_unique<Workloads>(borrowed<Store>(store), WorkerCache());
};

TEST_F(HistoryOfSeries, AnyWindowInAnyYearsGivesThePlainAnswerWithoutReadingAMap) {
  add_island();
  ASSERT_TRUE(build(folder));
  const std::array requests{Json::object(), Json{{"connectivity", 4}}, Json{{"edge_depth", 2}},
                            Json{{"reclass", {{"3", 1}, {"4", 1}, {"15", nullptr}}}},
                            Json{{"metrics", {"area_md", "np"}}}};
  std::mt19937 dice(1);
  const auto below = [&](int64_t end) { return static_cast<int64_t>(dice() % end); };
  for (size_t turn = 0; turn < 30; ++turn) {
    const int64_t longest = turn % 3 == 0 ? 60 : 1500;
    const Rect window{island.col - 300 + below(island.cols), island.row - 300 + below(island.rows),
                      1 + below(longest), 1 + below(longest)};
    std::vector<size_t> years{0, 1, 2, 3};
    std::ranges::shuffle(years, dice);
    years.resize(1 + dice() % 4);
    Order order = order_for(window, requests[turn % requests.size()], years);
    if (turn % 2 == 0 && turn % requests.size() != 4 && years.size() > 1)
      order.form = OrderForm::query_in_parts;
    expect_the_plain_answer(order);
    EXPECT_FALSE(store.has_read_a_map()) << turn;
    EXPECT_THAT(reported, testing::IsEmpty());
  }
  const auto years = ask(*worker, order_for(island)).value();
  EXPECT_EQ(std::set(years.begin(), years.end()).size(), 4);
}

// Each year changes a few cells, some of them in the margins that a job reads round its window.
TEST_F(HistoryOfSeries, AYearRepeatsAResultOnlyIfNothingThatItWouldReadHasChanged) {
  constexpr int64_t side = 300;
  std::mt19937 dice(1);
  const auto below = [&](int64_t end) { return static_cast<int64_t>(dice() % end); };
  std::vector<Code> codes(side * side);
  for (size_t i = 0; i < codes.size(); ++i)
    codes[i] = 1 + static_cast<Code>((i % side / 7 + i / side / 5) % 3);
  std::vector<size_t> years(12);
  std::iota(years.begin(), years.end(), 0);
  for (const size_t year : years) {
    for (int change = 0; change < 60; ++change)
      codes[below(side * side)] = 1 + static_cast<Code>(below(3));
    codes[0] = year == 5 ? 9 : 1;  // A class that only one map has.
    DrawnMap map({side, side}, codes);
    if (year == 8) map.about.warnings = {"Only this map has a warning."};
    add_year(map);
  }
  ASSERT_TRUE(build(folder));
  const Json legends = {{{"maps", {"2"}}, {"legend", {{"1", {{"name", "Forest"}}}}}}};
  const std::array requests{Json::object(), Json{{"edge_depth", 3}}, Json{{"reclass", {{"9", 1}}}},
                            Json{{"mmu", "30cells"}, {"mmu_fill", 2}},
                            Json{{map_legends, legends}}};
  size_t repeated = 0;
  for (size_t turn = 0; turn < 100; ++turn) {
    const Rect window{230 + below(40), below(side - 30), 1 + below(30), 1 + below(30)};
    if (turn % 3 == 0) std::ranges::shuffle(years, dice);
    const size_t count = turn % 2 == 0 ? years.size() : 3;
    expect_the_plain_answer(
        order_for(window, requests[turn % requests.size()],
                  {years.begin(), years.begin() + static_cast<ptrdiff_t>(count)}));
    repeated += cells_labeled < count * window.cell_count() ? 1 : 0;
  }
  EXPECT_GT(repeated, 20);
  EXPECT_LT(repeated, 100);
}

TEST_F(HistoryOfSeries, LayersThatAreCutTogetherEqualEachByItself) {
  add_island();
  ASSERT_TRUE(build(folder));
  Order order = order_for(grown(island, 4000), {{"grid", 3000}});
  order.form = OrderForm::query_in_parts;
  const Outcome together = run_order(*worker, order).value();
  EXPECT_FALSE(store.has_read_a_map());
  const Outcome sent = outcome_of_query(4, query_answer(together).value()).value();
  for (size_t year = 0; year < 4; ++year) {
    Order alone = order_for(grown(island, 4000), {{"grid", 3000}}, {year});
    alone.form = OrderForm::query_in_parts;
    const Outcome own = run_order(*worker, alone).value();
    const std::vector<std::string> entries = own.entries.inline_texts().value();
    ASSERT_EQ(together.entry_texts.size(), 4 * entries.size());
    EXPECT_TRUE(std::ranges::equal(
        entries, std::span(together.entry_texts).subspan(year * entries.size(), entries.size())));
    EXPECT_EQ(sent.layers[year].run, as_layer(own.document, entries.size()).run);
  }
}

TEST_F(HistoryOfSeries, TheSeaHasNoObjectsAndAColdPlaceTakesOneReadForEachPack) {
  add_island();
  ASSERT_TRUE(build(folder));
  EXPECT_THAT(objects_in(folder),
              testing::ElementsAre("0-0.page", "0-1.page", "1-0.page", "1-1.page", "31-31.history",
                                   "31-32.history", "32-31.history", "32-32.history", "head"));
  const auto reads = [&](const Rect& window) {
    expect_the_plain_answer(order_for(window));
    std::vector<size_t> counts;
    for (const auto& trip : store.trips) counts.push_back(trip.size());
    return counts;
  };
  using testing::ElementsAre;
  EXPECT_THAT(reads({corner + 10, corner + 10, 50, 50}),
              ElementsAre(2, 1));  // The head and a page.
  EXPECT_THAT(reads({corner + 100, corner + 100, 1050, 1000}), ElementsAre(1));
  EXPECT_THAT(reads(round_the_corner), ElementsAre(3, 4));
  EXPECT_THAT(reads({100, 100, 900, 900}), ElementsAre());
  EXPECT_THAT(reads({270'000, 270'000, 900, 900}), ElementsAre());
}

TEST_F(HistoryOfSeries, WhatIsMissingDamagedOrAnothersIsReportedAndCostsNoAnswer) {
  add_island();
  ASSERT_TRUE(build(folder));
  const auto own_maps = maps;
  add_island(/*seed=*/2);
  maps.erase(maps.begin(), maps.begin() + 4);
  ASSERT_TRUE(build("indexes/b/"));
  maps = own_maps;
  for (const std::string& name : objects_in(folder)) {
    const std::string sound = objects.contents.at(folder + name);
    std::string flipped = sound;
    for (size_t at = 20; at < flipped.size(); at += 64) flipped[at] ^= 1;
    const std::string misplaced =
        objects.contents.at(folder + (name == "32-32.history"  ? "31-31.history"
                                      : name == "1-1.page"     ? "0-0.page"
                                      : name.ends_with("page") ? "1-1.page"
                                                               : "32-32.history"));
    for (const std::string& faulty : {std::string(), sound.substr(0, 30), flipped, misplaced,
                                      objects.contents.at("indexes/b/" + name)}) {
      objects.contents[folder + name] = faulty;
      if (faulty.empty()) objects.contents.erase(folder + name);
      restart();
      expect_the_plain_answer(order_for(round_the_corner));
      EXPECT_THAT(reported, testing::ElementsAre(folder)) << name << " of " << faulty.size();
    }
    objects.contents[folder + name] = sound;
  }
}

TEST_F(HistoryOfSeries, AnotherVersionOfAYearIsNeverReadFromIt) {
  add_island();
  ASSERT_TRUE(build(folder));
  add_year(*open_synthetic({"country", {whole.cols, whole.rows}, 2, 1986, island}).value());
  expect_the_plain_answer(order_for(round_the_corner, Json::object(), {0, 4}));
  EXPECT_THAT(reported, testing::ElementsAre(folder));
}

TEST_F(HistoryOfSeries, AnOutageIsNoDamage) {
  add_island();
  ASSERT_TRUE(build(folder));
  for (const char* what : {"the head", "the tiles"}) {
    store.is_away = true;
    const auto answer = ask(*worker, order_for(round_the_corner));
    ASSERT_FALSE(answer) << what;
    EXPECT_EQ(answer.error().problem, Problem::unavailable);
    EXPECT_EQ(store.trips.size(), 2) << "One for the history, and one for the maps themselves.";
    EXPECT_THAT(reported, testing::IsEmpty());
    store.is_away = false;
    expect_the_plain_answer(order_for(round_the_corner));
  }
}

TEST_F(HistoryOfSeries, ATaskWithLittleRoomLaysOutItsBlocksAgain) {
  add_island();
  ASSERT_TRUE(build(folder));
  restart(/*task_bytes=*/20 << 20);  // A quarter of that holds 80 of the island's 110 blocks.
  expect_the_plain_answer(order_for(island));
  EXPECT_FALSE(store.has_read_a_map());
}

TEST_F(HistoryOfSeries, YearsOfOtherClassesAndUniformYearsGiveThePlainAnswer) {
  std::mt19937_64 dice(1);
  const Shape shape{pack_side + 70, 300};
  add_year(DrawnMap::blocky(shape, 20, 100, {1, 2, 300, no_data}, dice));
  add_year(DrawnMap(shape, std::vector<Code>(shape.cols * shape.rows, 7)));
  add_year(DrawnMap::random(shape, {-4, 1, 9, no_data}, dice));
  add_year(DrawnMap::blocky(shape, 3, 1000, {5, 6}, dice));
  ASSERT_TRUE(build(folder));
  for (const Json& request : {Json::object(), Json{{"reclass", {{"300", 7}, {"9", 1}}}}}) {
    expect_the_plain_answer(order_for(whole, request));
    EXPECT_FALSE(store.has_read_a_map());
  }
}

// One year of so many that have nothing in common would bring all the others.
TEST_F(HistoryOfSeries, AFewYearsAreReadFromTheirOwnMapsIfThatIsFarLess) {
  std::mt19937_64 dice(1);
  for (int year = 0; year < 12; ++year) {
    std::vector<Code> codes(1 << 20);
    for (Code& code : codes) code = static_cast<Code>(dice() % 3);
    add_year(DrawnMap({1024, 1024}, codes));
  }
  ASSERT_TRUE(build(folder));
  expect_the_plain_answer(order_for({0, 0, 600, 600}, Json::object(), {3}));
  EXPECT_TRUE(store.has_read_a_map());
  EXPECT_THAT(reported, testing::IsEmpty());
  restart();
  expect_the_plain_answer(order_for(whole, Json::object(), {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}));
  EXPECT_FALSE(store.has_read_a_map());
}

TEST_F(HistoryOfSeries, ASeriesOfTooManyClassesGetsOnlyAHeadThatSaysSo) {
  for (const Code first : {0, 1000}) {
    std::vector<Code> codes(150);
    std::iota(codes.begin(), codes.end(), first);
    add_year(DrawnMap({15, 10}, codes));
  }
  ASSERT_TRUE(build(folder));
  EXPECT_THAT(objects_in(folder), testing::ElementsAre("head"));
  expect_the_plain_answer(order_for(whole, Json::object(), {0, 1}));
  EXPECT_THAT(reported, testing::IsEmpty());
}

TEST_F(HistoryOfSeries, ADamagedMapGetsNone) {
  add_island();
  const std::string key = maps[2] + objects_in(maps[2]).front();
  objects.contents.at(key)[100] ^= 1;
  const auto built = build(folder);
  ASSERT_FALSE(built);
  EXPECT_THAT(built.error().message, testing::HasSubstr(key));
  EXPECT_FALSE(objects.contents.contains(folder + derived_head));
}

}  // namespace
}  // namespace patchcensus
