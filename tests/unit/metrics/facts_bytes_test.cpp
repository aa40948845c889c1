#include <gtest/gtest.h>

#include "base/fields.h"
#include "metrics/measure.h"

namespace patchcensus {
namespace {

template <class T>
bool reads_back(T value) {
  Writer out;
  write_fields(out, value);
  const std::string bytes = out.take();
  Reader in(bytes);
  read_fields(in, value);
  return in.finished();
}

TEST(FactsFromAWorker, AreRefusedIfALengthIsOnNoMap) {
  EXPECT_TRUE(reads_back(Nearest{}));
  EXPECT_TRUE(reads_back(Nearest{.squared = 4e14}));
  EXPECT_TRUE(reads_back(PatchFacts{.centre = {4e6, 0.5}}));
  for (const double absurd : {std::nan(""), 2e41, -2e41}) {
    EXPECT_FALSE(reads_back(Nearest{.squared = absurd})) << absurd;
    EXPECT_FALSE(reads_back(PatchFacts{.centre = {1, absurd}})) << absurd;
  }
  EXPECT_FALSE(reads_back(Nearest{.squared = -1}));
}

}  // namespace
}  // namespace patchcensus
