#include "describe/compare_classes.h"

#include <gmock/gmock.h>

#include <random>

#include "describe/given_codes.h"
#include "describe/pair_classes.h"

namespace patchcensus {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

MapClasses imported(const std::string& rules, const std::vector<double>& values,
                    Legend names = {}) {
  MapClasses map{.source = {values}, .held = std::set<Code>(), .names = std::move(names)};
  if (!rules.empty()) map.rules = parse_reclass(rules).value();
  for (const double value : values) map.held->insert(static_cast<Code>(map.code_of(value)));
  map.held->erase(no_data);
  return map;
}

MapClasses without_a_record(MapClasses map) {
  map.source = {};
  return map;
}

std::set<Code> unlike(const MapClasses& one, const MapClasses& other,
                      const ClassTerms& terms = {}) {
  std::set<Code> codes;
  for (Difference& each : compare_classes(one, other, terms)) codes.merge(each.codes);
  return codes;
}

// An import of the values 10 to 21, as rules and as a table that shares no code with them.
struct Drawn {
  std::string rules = "11=1";
  std::map<int, Code> table{{11, 1}};
};

Drawn draw(const std::vector<unsigned>& dice) {
  Drawn drawn;
  const auto add = [&](const std::string& from, unsigned die) {
    const Code to = std::array<Code, 5>{1, 2, 3, 15, no_data}[die / 4 % 5];
    drawn.rules += fmt::format(",{}={}", from, text_of_code(to));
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

TEST(CompareClasses, TwoImportsOfOneSourceDifferJustWhereTheirCellsDo) {
  int alike = 0;
  for (unsigned seed = 0; seed < 3000; ++seed) {
    std::mt19937 random(seed);
    std::vector<unsigned> dice(9);
    std::ranges::generate(dice, std::ref(random));
    const Drawn one = draw(dice);
    dice[random() % dice.size()] = random();
    const Drawn other = draw(dice);
    std::set<Code> expected;
    std::vector<double> values;
    for (const auto& [value, ours] : one.table) {
      if (value != 11 && random() % 2 == 0) continue;
      values.push_back(value);
      if (ours != other.table.at(value)) expected.insert({ours, other.table.at(value)});
    }
    expected.erase(no_data);
    SCOPED_TRACE(fmt::format("seed {}: {} and {}", seed, one.rules, other.rules));
    const MapClasses ours = imported(one.rules, values);
    const MapClasses theirs = imported(other.rules, values);
    ASSERT_EQ(unlike(ours, theirs), expected);
    ASSERT_THAT(unlike(without_a_record(ours), theirs), testing::IsSupersetOf(expected));
    ASSERT_THAT(unlike(without_a_record(ours), without_a_record(theirs)),
                testing::IsSupersetOf(expected));
    alike += expected.empty() && one.rules != other.rules ? 1 : 0;
  }
  EXPECT_GT(alike, 200);
}

TEST(CompareClasses, NamesSettleOnlyWhatOneSourceHeld) {
  const Legend names{{1, {"Forest"}}, {2, {"Other"}}};
  EXPECT_THAT(unlike(imported("10=1,*=2", {10, 20}), imported("41=1,*=2", {41, 82})),
              ElementsAre(1, 2));
  EXPECT_THAT(unlike(imported("10=1,*=2", {10, 20}, names), imported("41=1,*=2", {41, 82}, names)),
              IsEmpty());
  const MapClasses wide = imported("10=1,20=1,*=2", {10, 20, 30}, names);
  const MapClasses narrow = imported("10=1,*=2", {10, 20, 30}, names);
  EXPECT_THAT(unlike(wide, narrow, {.legend = {.codes = {1, 2}}}), ElementsAre(1, 2));
  EXPECT_THAT(unlike(wide, narrow, {.rules = {{1, 1}}}), IsEmpty());
  EXPECT_THAT(unlike(wide, narrow, {.rules = {{1, 1}}, .are_groups = true}), ElementsAre(1, 2));
}

TEST(CompareClasses, AnImportSaysNothingOfAValueThatItLackedAndHasNoRuleFor) {
  EXPECT_THAT(unlike(imported("10=1,20=2", {10, 20}), imported("41=1,82=2", {41, 82})), IsEmpty());
  EXPECT_THAT(unlike(imported("", {10, 30}), imported("20=10", {10, 20, 30})), IsEmpty());
  EXPECT_THAT(unlike(imported("", {10, 20}), imported("20=10", {10})), ElementsAre(10, 20));
}

TEST(CompareClasses, ARangeMayHoldAnythingWithinIt) {
  const auto cover = [](const std::string& rules) {
    MapClasses map = imported(rules, {0, 100});
    map.source.is_range = true;
    return map;
  };
  EXPECT_THAT(unlike(cover("30..=1,*=2"), cover("30..100=1,*=2")), IsEmpty());
  EXPECT_THAT(unlike(cover("30..=1,*=2"), cover("40..=1,*=2")), ElementsAre(1, 2));
  EXPECT_THAT(unlike(cover("30..=1,*=2"), cover("..29=2,*=1")), ElementsAre(1, 2));
}

TEST(MaskRule, ARangeMustKeepTheSameCellsInCodesAndInValues) {
  const auto passes = [](const std::string& kept, const MapClasses& mask) {
    return check_rule_of_mask(parse_reclass(kept + "=1,*=nodata").value(), mask).has_value();
  };
  const MapClasses slope = imported("0..<5=5,5..<15=15,15..=30", {2, 8, 20});
  EXPECT_FALSE(passes("..<15", slope));
  EXPECT_FALSE(passes("..<15", without_a_record(slope)));
  EXPECT_FALSE(passes("..10", imported("0..<5=10,5..=20", {2, 8, 20})));
  EXPECT_TRUE(passes("2..", imported("0..<5=1,5..=2", {2, 8, 20})));
  EXPECT_TRUE(passes("15", slope));
  EXPECT_TRUE(passes("..15", slope));
  for (const std::string rules : {"10=1,20=2", "10=1,20=2,*=3"})
    EXPECT_TRUE(passes("1..2", imported(rules, {10, 20, 30})));
  EXPECT_TRUE(passes("1..2", without_a_record(imported("10=1,20=2", {10, 20, 30}))));
}

TEST(PairClasses, GroupsOfOneNameNeedTheSameMembers) {
  const auto counted = [](const std::string& groups) {
    return CountedMap{imported("", {12, 23, 24}),
                      {parse_reclass(groups).value(), /*are_groups=*/true},
                      {{1, {"forest"}}, {2, {"crop"}}}};
  };
  for (const Kinship maps : {Kinship::one_map, Kinship::one_scheme}) {
    EXPECT_THAT(pair_classes(counted("23=1,24=1,12=2"), counted("23=1,12=2"), maps).partners,
                ElementsAre(Pair(2, 2)));
  }
}

}  // namespace
}  // namespace patchcensus
