#include "census/job.h"

#include <gtest/gtest.h>

#include "metrics/catalogue.h"
#include "support/full_census.h"

namespace patchcensus {

TEST(Job, IsReadFromJson) {
  const Json json = Json::parse(R"({"connectivity": 4, "reclass": {"-5": 1, "80": null},
      "window": [1, 2, 3, 4], "metrics": ["np"], "count_boundary": true, "contrast": {"1:2": 0.5},
      "max_classes": 9, "tile": 7, "patches": true, "min_area": 0.25, "min_cells": 2,
      "patch_classes": [1, 3]})");
  const Job job = job_from_json(json).value();
  EXPECT_EQ(job.request, json);
  EXPECT_EQ(job.connectivity, Connectivity::four);
  EXPECT_EQ(reclassed(job.reclass, 80), no_data);
  EXPECT_EQ(job.window, (Rect{1, 2, 3, 4}));
  EXPECT_EQ(job.metric_options.contrast.at({1, 2}), 0.5);
  EXPECT_EQ(job.filter.classes, (std::set<Code>{1, 3}));
}

TEST(Job, RefusesWhatItDoesNotUnderstand) {
  for (const char* text :
       {"[]", R"({"conectivity": 4})", R"({"connectivity": 6})", R"({"connectivity": "4"})",
        R"({"reclass": {"a": 1}})", R"({"reclass": {"1": 65536}})", R"({"window": [0, 0, 0, 5]})",
        R"({"window": [0, 0, 1e30, 5]})", R"({"tile": 0})", R"({"metrics": ["nope"]})",
        R"({"contrast": {"1:1": 0.5}})", R"({"tile": 18446744073709551615})"}) {
    const auto job = job_from_json(Json::parse(text));
    ASSERT_FALSE(job) << text;
    EXPECT_EQ(job.error().problem, Problem::bad_input);
  }
}

// A control node looks each name up on the one thread that also keeps its jobs alive.
TEST(Job, MayNameEveryMetricButNotThousands) {
  Json names;
  for (const Metric& metric : all_metrics()) names.push_back(metric.name);
  EXPECT_TRUE(job_from_json({{"metrics", names}, {"contrast", {{"1:2", 0.5}}}, {"radius", 3}}));
  EXPECT_FALSE(job_from_json({{"metrics", std::vector<std::string>(13'000, "np")}}));
}

}  // namespace patchcensus
