// Areas, perimeters and counts that do not fit in 32 bits.
#include <gtest/gtest.h>

#include "census/report.h"
#include "merge/merge.h"
#include "merge/summary_bytes.h"
#include "metrics/totals_bytes.h"
#include "support/full_census.h"

namespace patchcensus {
namespace {

// Two vast halves, of class 1 above class 2.
class TwoHalves final : public CellSource {
 public:
  static constexpr int64_t half_rows = 1 << 20;

  [[nodiscard]] const MapInfo& info() const override { return info_; }
  [[nodiscard]] Shape chunk_shape() const override { return {1024, 1024}; }
  [[nodiscard]] Result<> read(const Rect& /*rect*/, Cells& /*cells*/) const override {
    return fail(Problem::failed, "Nothing needs reading.");
  }
  // Not all at once, so that there are merges.
  [[nodiscard]] std::optional<Code> uniform_code(const Rect& rect) const override {
    if (rect.cols > 1 << 26 || rect.rows > half_rows / 2) return std::nullopt;
    return rect.row < half_rows ? 1 : 2;
  }

 private:
  MapInfo info_{.shape = {max_side_cells, 2 * half_rows}};
};

TEST(LargeNumbers, AreasAndPerimetersPass32Bits) {
  const TwoHalves map;
  const uint64_t cells = max_side_cells * TwoHalves::half_rows;
  const uint64_t faces = 2 * (max_side_cells + TwoHalves::half_rows);
  ASSERT_GT(faces, UINT32_MAX);

  const FullCensus census = fast_census(map, {}, 4);
  EXPECT_EQ(census.patches,
            (std::vector<Patch>{{0, cells, faces, 1 << 21, 1},
                                {place_of(0, TwoHalves::half_rows), cells, faces, 1 << 21, 2}}));
  const Json metrics = report(census.totals, {}, map.info())["landscape"]["metrics"];
  EXPECT_EQ(metrics["te"], max_side_cells);
  EXPECT_EQ(metrics["area_sd"], 0);
  EXPECT_DOUBLE_EQ(metrics["split"], 2);
  EXPECT_DOUBLE_EQ(metrics["perim_mn"], static_cast<double>(faces));
}

TEST(LargeNumbers, PatchCountsPass32BitsAndSurviveTheWire) {
  const auto map = DrawnMap::draw({"1122",  //
                                   "2312"});
  const Job job{.connectivity = Connectivity::four, .metrics = {"all"}};
  const MedianSearch search{job.median_variables()};
  Summarizer summarizer(map, job, {}, &search);
  ASSERT_TRUE(summarizer.summarize(map.info().rect()));
  Totals one = summarizer.take_totals();
  Totals many = one;
  for (int i = 0; i < 34; ++i) many += Totals(many);

  Writer out;
  write(out, many, map.info().rect());
  const std::string bytes = out.take();
  Reader in(bytes);
  EXPECT_EQ(read_totals(in, map.info().rect()), many);

  ASSERT_TRUE(narrow(search, one) && narrow(search, many));
  const Json few = report(one, job, map.info())["landscape"]["metrics"];
  const Json lots = report(many, job, map.info())["landscape"]["metrics"];
  EXPECT_EQ(lots["np"], uint64_t{5} << 34);
  for (const char* name : {"area_mn", "area_sd", "shape_cv", "frac_am", "para_md", "ed", "shdi"}) {
    EXPECT_DOUBLE_EQ(lots[name], few[name]) << name;
  }
}

}  // namespace
}  // namespace patchcensus
