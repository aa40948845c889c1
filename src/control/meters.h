// What this control node has done since it started, for monitoring. A job is counted by the node
// that ends it, so the cluster's figures are the sums over its control nodes.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <string>

#include "base/json.h"
#include "ledger/records.h"

namespace patchcensus {

struct WaitHistogram {
  static constexpr std::array bounds_seconds{0.01, 0.025, 0.05, 0.1,  0.25,  0.5,   1.0,
                                             2.5,  5.0,   15.0, 60.0, 300.0, 1800.0};

  std::array<uint64_t, bounds_seconds.size()> at_most{};
  uint64_t count = 0;
  double sum_seconds = 0;

  void add(double seconds);
};

struct KindMeters {
  uint64_t done = 0;
  uint64_t failed = 0;  // Other than the next two, which are the user's doing.
  uint64_t bad_input = 0;
  uint64_t cancelled = 0;
  WaitHistogram until_start;
  WaitHistogram until_done;
};

struct QueryMeters {
  uint64_t answered = 0;
  uint64_t bad_input = 0;
  uint64_t refused = 0;    // For now.
  uint64_t over_rate = 0;  // Of their tokens.
  uint64_t failed = 0;
  uint64_t layers = 0;
  uint64_t reused_layers = 0;
  WaitHistogram until_answered;

  void count(const Error* error, double seconds);  // Null if it was answered.
};

// The work for `cluster_user` is counted only here.
struct IndexMeters {
  KindMeters jobs;
  uint64_t faulty = 0;
  uint64_t rechecks_equal = 0;
  uint64_t rechecks_different = 0;
  uint64_t rechecks_failed = 0;
  double core_seconds = 0;
};

struct Meters {
  IndexMeters indexes;
  QueryMeters queries;
  std::map<JobKind, KindMeters> kinds{{JobKind::census, {}},
                                      {JobKind::small_census, {}},
                                      {JobKind::import, {}},
                                      {JobKind::index, {}}};

  uint64_t accepted = 0;
  uint64_t refused_for_now = 0;
  uint64_t requests_shed = 0;
  uint64_t takeovers = 0;
  uint64_t uploaded_bytes = 0;

  // Sums over the `run` of results.
  double core_seconds = 0;
  uint64_t tasks = 0;
  uint64_t retries = 0;
  uint64_t store_bytes = 0;
  uint64_t cache_bytes = 0;

  // Set by whoever runs this node's member of the ledger.
  std::function<bool()> votes;

  // These also write the job's story to the log.
  void on_start(const JobRecord& job, int64_t wall_clock_ms);
  void on_commit(const Transaction& transaction);

  void on_computed(const Json& run);
};

}  // namespace patchcensus
