#include <gtest/gtest.h>

#include "regions/region_set.h"

namespace patchcensus {
namespace {

TEST(DiscBytes, AWholeTurnIsWrittenAsVersion020ReadsIt) {
  for (const auto& [turn, flag] : {std::pair(0.0, 1), {43'200.0, 1}, {1'000.5, 2}}) {
    const Disc disc{.centre = {3, 4}, .radius_m = 5, .box = {1, 2, 6, 7}, .turn = turn};
    Writer out;
    write_disc(out, disc);
    const std::string bytes = out.take();
    EXPECT_EQ(bytes.front(), flag);
    Reader in(bytes);
    EXPECT_EQ(read_disc(in), disc);
    EXPECT_TRUE(in.finished());
  }
}

}  // namespace
}  // namespace patchcensus
