#include "cluster/sharing.h"

#include <gmock/gmock.h>

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

TEST(Allowances, OneLeafTakesAllThatItsUserHasSavedAndReturnsWhatItDidNotUse) {
  Allowances allowances;
  const Instant now(1h);
  EXPECT_EQ(allowances.take("eve", now), 5s);
  EXPECT_EQ(allowances.take("eve", now), 0s);
  EXPECT_EQ(allowances.take("ann", now), 5s);
  allowances.give_back("ann", 3s);
  allowances.give_back("eve", -1min);
  EXPECT_EQ(allowances.take("ann", now + 4s), 4s);
  EXPECT_EQ(allowances.take("eve", now + 4s), 1s);
  EXPECT_EQ(allowances.take("eve", now + 1h), 5s);
}

}  // namespace
}  // namespace patchcensus
