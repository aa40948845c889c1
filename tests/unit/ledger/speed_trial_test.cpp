#include "ledger/speed_trial.h"

#include <gtest/gtest.h>

#include <random>

namespace patchcensus {
namespace {

using namespace std::chrono_literals;
using Lap = std::vector<std::optional<Duration>>;

// A letter for each member.
std::string verdict_on(const std::function<Lap()>& lap) {
  const size_t members = lap().size();
  SpeedTrial trial(members);
  while (!trial.is_over()) trial.add_lap(lap());
  std::string verdict;
  for (size_t member = 0; member < members; ++member) verdict += trial.is_slow(member) ? 'S' : '.';
  return verdict;
}

TEST(SpeedTrial, AMemberIsSlowOnlyIfAMajorityIsFarQuicker) {
  EXPECT_EQ(verdict_on([] { return Lap{1ms, 60ms, 2ms}; }), ".S.");
  EXPECT_EQ(verdict_on([] { return Lap{1ms, 60ms, 2ms, 90ms, 3ms}; }), ".S.S.");
  EXPECT_EQ(verdict_on([] { return Lap{1ms, 15ms, 1ms}; }), "...");
  EXPECT_EQ(verdict_on([] { return Lap{1ms, 31ms, 33ms}; }), "...");
  EXPECT_EQ(verdict_on([] { return Lap{1ms, 60ms, std::nullopt}; }), "...");
}

TEST(SpeedTrial, ABusyMachineHasNoSlowMember) {
  std::mt19937 random(1);
  const auto wait = [&] { return 1ms * (1 << random() % 9); };
  for (int trial = 0; trial < 10'000; ++trial)
    ASSERT_EQ(verdict_on([&] { return Lap{wait(), wait(), wait()}; }), "...");
}

}  // namespace
}  // namespace patchcensus
