#include "net/url.h"

#include <gtest/gtest.h>

namespace patchcensus {

TEST(Url, IsShownWithoutItsPasswordOrSignature) {
  EXPECT_EQ(without_secrets("https://ann:p@ss@host/a@b.tif?sig=1"), "https://host/a@b.tif");
  EXPECT_EQ(without_secrets("https://host/a@b.tif"), "https://host/a@b.tif");
  EXPECT_EQ(without_secrets("file:///a@b/c.tif"), "file:///a@b/c.tif");
}

}  // namespace patchcensus
