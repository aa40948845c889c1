#include <gmock/gmock.h>

#include <random>

#include "census/same_codes.h"

namespace patchcensus {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// An import of the values 10 to 21, as rules and as a table that shares no code with them.
struct Drawn {
  std::string rules = "11=1";  // This shows that all are for one product.
  std::map<int, Code> table{{11, 1}};
};

Drawn draw(const std::vector<unsigned>& dice) {
  Drawn drawn;
  const auto add = [&](const std::string& from, unsigned die) {
    const Code to = std::array<Code, 5>{1, 2, 3, 15, no_data}[die / 4 % 5];
    drawn.rules += fmt::format(",{}={}", from, to == no_data ? "nodata" : std::to_string(to));
    return to;
  };
  for (int value = 12; value < 20; ++value) {
    const unsigned die = dice[value - 11];
    if (die % 4 == 0) continue;
    const int last =
        die % 4 == 1 ? std::min(20, value + 1 + static_cast<int>(die / 20 % 3)) : value;
    const Code to =
        add(last > value ? fmt::format("{}..{}", value, last) : std::to_string(value), die);
    for (int each = value; each <= last; ++each) drawn.table[each] = to;
    value = last;
  }
  const auto rest = dice[0] % 2 == 0 ? std::optional(add("*", dice[0])) : std::nullopt;
  for (Code value = 10; value <= 21; ++value) drawn.table.emplace(value, rest.value_or(value));
  return drawn;
}

TEST(ImportRules, CodesAreUnlikeJustIfSomeValueHasThemInOneMapOnly) {
  int alike = 0;
  for (unsigned seed = 0; seed < 5000; ++seed) {
    std::mt19937 random(seed);
    std::vector<unsigned> dice(9);
    std::ranges::generate(dice, std::ref(random));
    const Drawn one = draw(dice);
    dice[random() % dice.size()] = random();
    const Drawn other = draw(dice);
    const bool has_all_values = seed % 2 == 0;
    std::set<Code> expected;
    std::array<std::vector<Code>, 2> held;
    for (const auto& [value, ours] : one.table) {
      if (!has_all_values && value != 11 && random() % 2 == 0) continue;
      const Code theirs = other.table.at(value);
      if (ours != no_data) held[0].push_back(ours);
      if (theirs != no_data) held[1].push_back(theirs);
      if (ours != theirs) expected.insert({ours, theirs});
    }
    expected.erase(no_data);
    SCOPED_TRACE(fmt::format("seed {}: {} and {}", seed, one.rules, other.rules));
    const auto unlike = unlike_classes({{one.rules, {held[0].begin(), held[0].end()}},
                                        {other.rules, {held[1].begin(), held[1].end()}}},
                                       Json::object())
                            .value();
    std::array<MapInfo, 2> maps;
    maps[0].recoding.rules = one.rules;
    maps[1].recoding.rules = other.rules;
    const Job job = job_from_json(Json::object()).value();
    const bool has_change =
        check_codes_of_dates({job}, {maps[0], held[0]}, {maps[1], held[1]}).has_value();
    ASSERT_THAT(unlike, testing::IsSupersetOf(expected));
    ASSERT_TRUE(expected.empty() || !has_change);
    // No map shows which of a class's values its source lacked.
    if (!has_all_values) continue;
    ASSERT_EQ(unlike, expected);
    ASSERT_EQ(has_change, expected.empty());
    alike += expected.empty() && one.rules != other.rules ? 1 : 0;
  }
  EXPECT_GT(alike, 20);
}

std::set<Code> unlike(const ClassesByRules& imports) {
  return unlike_classes(imports, Json::object()).value();
}

TEST(ImportRules, RulesThatAgreeInPartAreForOneProduct) {
  EXPECT_THAT(unlike({{"41..43=1,33=1,*=2", {}}, {"41..43=1,51=1,71=1,*=2", {}}}),
              ElementsAre(1, 2));
  EXPECT_THAT(unlike({{"10=1,90=4,95=4,*=5", {}}, {"11=1,90=4,95=4,*=5", {}}}), ElementsAre(1, 5));
}

TEST(ImportRules, AMapMayBeBroughtToTheCodesOfAnother) {
  EXPECT_THAT(unlike({{"", {1, 2, 3}}, {"10=1,20=2,*=3", {1, 2, 3}}}), IsEmpty());
  EXPECT_THAT(unlike({{"", {10, 30}}, {"20=10", {10, 30}}}), IsEmpty());
  EXPECT_THAT(unlike({{"", {10, 20, 30}}, {"20=10", {10, 30}}}), ElementsAre(10, 20));
  EXPECT_THAT(unlike({{"", {1, 2, 3}}, {"3=1,*=2", {1, 2}}}), ElementsAre(1, 2, 3));
}

TEST(ImportRules, FractionsCountOnlyIfTheRulesShowThem) {
  EXPECT_THAT(unlike({{"23=1,24=1,*=2", {}}, {"23..24=1,*=2", {}}}), IsEmpty());
  EXPECT_THAT(unlike({{"..0=1,1..=2,*=3", {}}, {"..0=1,1..=2,*=1", {}}}), ElementsAre(1, 3));
  EXPECT_THAT(unlike({{"..0.2=1,0.6..=2,*=3", {}}, {"..0.2=1,0.6..=2,*=1", {}}}),
              ElementsAre(1, 3));
}

TEST(ImportRules, RangesThatMayListClassesAreNoThresholds) {
  for (const auto& [ours, theirs] : {std::pair{"10..20=1,30..100=2", "10..30=1,40..100=2"},
                                     {"10..29=1,30..100=2", "10..39=1,40..100=2"},
                                     {"10=1,20..100=2", "10..20=1,30..100=2"},
                                     {"10..20=1,30..=2", "10..30=1,40..=2"}}) {
    EXPECT_THAT(unlike({{ours, {1, 2}}, {theirs, {1, 2}}}), ElementsAre(1, 2)) << ours;
  }
}

TEST(ImportRules, AMovedThresholdExcusesNoOtherDifference) {
  EXPECT_THAT(unlike({{"23..25=1,*=2", {}}, {"23..29=1,*=2", {}}}), ElementsAre(1, 2));
  EXPECT_THAT(unlike({{"0..29=1,30..59=2,60..100=3", {}}, {"0..19=1,20..59=2,60..100=3", {}}}),
              IsEmpty());
  EXPECT_THAT(unlike({{"30..=1,*=2", {}}, {"0=nodata,40..=1,*=2", {}}}), ElementsAre(2));
}

}  // namespace
}  // namespace patchcensus
