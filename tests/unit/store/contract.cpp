#include "unit/store/contract.h"

#include <gmock/gmock.h>
#include <thread>

namespace patchcensus {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

void on_threads(int count, const std::function<void(int)>& work) {
  std::vector<std::jthread> threads;
  for (int index = 0; index < count; ++index) threads.emplace_back(work, index);
}

void bytes_come_back_as_they_were_put(Store& store) {
  std::string large(9 << 20, '\0');
  for (size_t at = 0; at < large.size(); ++at) large[at] = static_cast<char>(at * at >> 7);
  for (const std::string& bytes : {large, std::string(), std::string("a\0b\r\n", 5)}) {
    ASSERT_TRUE(store.put("maps/1/cells", bytes));
    EXPECT_TRUE(store.get("maps/1/cells").value() == bytes);
    EXPECT_EQ(store.get_prefix("maps/1/cells", 8).value(), bytes.substr(0, 8));
    if (bytes.size() > 2) {
      EXPECT_EQ(store.get_range("maps/1/cells", 2, 8).value(), bytes.substr(2, 8));
      const std::vector<StoreRange> ranges{
          {"maps/1/cells", 2, 8}, {"maps/2", 0, 4}, {"maps/1/cells"}, {"maps/1/cells", 0, 1}};
      const auto outcomes = store.get_ranges(ranges);
      EXPECT_EQ(outcomes.at(0).value(), bytes.substr(2, 8));
      EXPECT_EQ(problem_of(outcomes.at(1)), Problem::not_found);
      EXPECT_TRUE(outcomes.at(2).value() == bytes);
      EXPECT_EQ(outcomes.at(3).value(), bytes.substr(0, 1));
    }
    ASSERT_TRUE(store.copy("maps/1/cells", "results/a+b/cells"));
    EXPECT_TRUE(store.get("results/a+b/cells").value() == bytes);
  }
  EXPECT_EQ(problem_of(store.copy("maps/2", "results/2")), Problem::not_found);
}

void what_is_absent_is_not_found_and_can_be_removed(Store& store) {
  ASSERT_TRUE(store.put("maps/1", "x"));
  for (const char* key : {"maps/2", "maps", "maps/1/below", "results/1"}) {
    EXPECT_EQ(problem_of(store.get(key)), Problem::not_found) << key;
    EXPECT_TRUE(store.remove(key)) << key;
  }
  EXPECT_THAT(store.list("results/").value(), IsEmpty());
  EXPECT_EQ(store.get("maps/1").value(), "x");
}

void lists_are_sorted_and_stay_in_their_folder(Store& store) {
  for (const char* key : {"m/b/2", "m/a-1/3", "m/a/x/1", "m/c", "more/1"}) {
    ASSERT_TRUE(store.put(key, key));
  }
  EXPECT_THAT(store.list("m/").value(),
              ElementsAre(FieldsAre("m/a-1/3", 7, testing::_), FieldsAre("m/a/x/1", 7, testing::_),
                          FieldsAre("m/b/2", 5, testing::_), FieldsAre("m/c", 3, testing::_)));
  EXPECT_THAT(store.list_folders("m/").value(), ElementsAre("a", "a-1", "b"));
  EXPECT_THAT(store.list_folders("").value(), ElementsAre("m", "more"));
}

void lists_go_on_past_a_thousand(Store& store) {
  on_threads(16, [&](int thread) {
    for (int index = 0; index < 64; ++index) {
      EXPECT_TRUE(store.put(fmt::format("r/{}+{}/x", thread, index), ""));
    }
  });
  EXPECT_EQ(store.list("r/").value().size(), 1024);
  EXPECT_EQ(store.list_folders("r/").value().size(), 1024);
}

void a_folder_goes_with_its_last_object(Store& store) {
  ASSERT_TRUE(store.put("maps/1/a/x", "") && store.put("maps/2/x", ""));
  ASSERT_TRUE(store.remove("maps/1/a/x"));
  EXPECT_THAT(store.list_folders("maps/").value(), ElementsAre("2"));
}

void odd_names_are_kept(Store& store) {
  const std::string key = "São Tomé/a+b &<c>?#%2F=~";
  ASSERT_TRUE(store.put(key, "x"));
  EXPECT_EQ(store.get(key).value(), "x");
  EXPECT_THAT(store.list("São Tomé/").value(), ElementsAre(FieldsAre(key, 1, testing::_)));
}

void no_key_leads_outside(Store& store) {
  for (const std::string key :
       {"", "..", "../x", "a/../../x", "/etc/passwd", "a//b", "./a", "a\n"}) {
    EXPECT_EQ(problem_of(store.put(key, "x")), Problem::bad_input) << key;
    EXPECT_EQ(problem_of(store.get(key)), Problem::bad_input) << key;
    EXPECT_EQ(problem_of(store.remove(key)), Problem::bad_input) << key;
    EXPECT_EQ(problem_of(store.list(key + "/")), Problem::bad_input) << key;
    EXPECT_EQ(problem_of(store.list_folders(key + "/")), Problem::bad_input) << key;
  }
}

void removing_a_neighbour_never_harms_a_put(Store& store) {
  on_threads(4, [&](int thread) {
    const std::string key = fmt::format("a/b/c/{}", thread);
    for (int round = 0; round < 40; ++round) {
      EXPECT_TRUE(store.put(key, "x") && store.get(key) && store.list("a/") && store.remove(key));
    }
  });
  EXPECT_THAT(store.list_folders("").value(), IsEmpty());
}

void no_reader_sees_part_of_a_put(Store& store) {
  on_threads(4, [&](int thread) {
    for (int round = 0; round < 10; ++round) {
      EXPECT_TRUE(store.put("shared", std::string(300'000, static_cast<char>('a' + thread))));
      const std::string seen = store.get("shared").value_or("?");
      EXPECT_TRUE(seen == std::string(300'000, seen[0]));
    }
  });
}

}  // namespace

std::vector<Clause> store_contract() {
#define CLAUSE(check) (Clause{#check, check})
  return {CLAUSE(bytes_come_back_as_they_were_put),
          CLAUSE(what_is_absent_is_not_found_and_can_be_removed),
          CLAUSE(lists_are_sorted_and_stay_in_their_folder),
          CLAUSE(lists_go_on_past_a_thousand),
          CLAUSE(a_folder_goes_with_its_last_object),
          CLAUSE(odd_names_are_kept),
          CLAUSE(no_key_leads_outside),
          CLAUSE(removing_a_neighbour_never_harms_a_put),
          CLAUSE(no_reader_sees_part_of_a_put)};
}

void expect_only(Problem problem, Store& store) {
  EXPECT_EQ(problem_of(store.get("maps/1")), problem);
  EXPECT_EQ(problem_of(store.put("maps/1", "x")), problem);
  EXPECT_EQ(problem_of(store.remove("maps/1")), problem);
  EXPECT_EQ(problem_of(store.list("maps/")), problem);
  EXPECT_EQ(problem_of(store.list_folders("maps/")), problem);
}

}  // namespace patchcensus
