// Runs a range of seeds, or replays one and tells its story. docs/internals/testing.md explains the
// rest.
#include <unistd.h>
#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <cstdio>
#include <mutex>
#include <thread>

#include "sim/run.h"

namespace patchcensus::sim {
namespace {

constexpr uint64_t replay_every = 100;

struct Options {
  uint64_t first = 1;
  uint64_t seeds = 1'000;
  unsigned threads = std::thread::hardware_concurrency();
  uint64_t max_failures = 10;
  Twist twist;
};

class Campaign {
 public:
  explicit Campaign(const Options& options) : options_(options), next_(options.first) {}

  bool run() {
    std::vector<std::jthread> threads;
    while (threads.size() < options_.threads) threads.emplace_back([this] { run_seeds(); });
    threads.clear();
    for (const auto& [what, count] : counts_) fmt::print("{:>14} {}\n", count, what);
    fmt::print("{} of {} seeds broke a promise.\n", failures_.load(), seeds_run_);
    return failures_ == 0;
  }

 private:
  void run_seeds() {
    for (uint64_t seed = next_++;
         seed < options_.first + options_.seeds && failures_ < options_.max_failures;
         seed = next_++) {
      Verdict verdict = run_seed(seed, options_.twist);
      if (seed % replay_every == 1 &&
          run_seed(seed, options_.twist).fingerprint != verdict.fingerprint) {
        verdict.broken_promise = "[a seed replays] a second run took another course";
      }
      record(seed, verdict);
    }
  }

  void record(uint64_t seed, const Verdict& verdict) {
    const std::lock_guard lock(mutex_);
    ++seeds_run_;
    for (const auto& [what, count] : verdict.counts) counts_[what] += count;
    if (verdict.broken_promise.empty()) return;
    ++failures_;
    fmt::print("seed {}: {}\n", seed, verdict.broken_promise);
    std::fflush(stdout);
  }

  Options options_;
  std::atomic<uint64_t> next_;
  std::atomic<uint64_t> failures_ = 0;
  std::mutex mutex_;
  uint64_t seeds_run_ = 0;
  Counts counts_;
};

void name_the_seed_and_die(int signal) {
  const std::string line = fmt::format("seed {}: [no crash] signal {}\n", running_seed(), signal);
  std::fputs(line.c_str(), stdout);
  std::fflush(stdout);
  _exit(1);
}

}  // namespace
}  // namespace patchcensus::sim

// So that a sanitizer's finding also ends in the handler that names the seed.
extern "C" const char* __asan_default_options() {
  return "abort_on_error=1";
}
extern "C" const char* __ubsan_default_options() {
  return "abort_on_error=1:print_stacktrace=1";
}

int main(int argc, char** argv) {
  using namespace patchcensus::sim;
  Options options;
  CLI::App app("Runs the cluster's logic in a simulated world, and holds it to its promises.");
  app.add_option("--seeds", options.seeds, "How many seeds to run");
  app.add_option("--first", options.first, "The first of them");
  app.add_option("--threads", options.threads, "How many run at once");
  app.add_option("--max-failures", options.max_failures, "Stop after so many");
  app.add_flag("--burst", options.twist.is_burst, "Submit many censuses, and kill their leads");
  app.add_flag("--indexes", options.twist.has_indexes, "Build and withdraw stored indexes");
  app.add_option_function<uint32_t>(
      "--rest", [&](uint32_t seconds) { options.twist.rest = std::chrono::seconds(seconds); },
      "Let the cluster rest for so many seconds after its import");
  const auto* replay = app.add_option("--replay", options.first, "Tell the story of this one seed");
  CLI11_PARSE(app, argc, argv);

  spdlog::set_pattern("%v");
  spdlog::set_level(*replay ? spdlog::level::debug : spdlog::level::off);
  if (*replay) options.seeds = 1;
  for (const int signal : {SIGSEGV, SIGFPE, SIGABRT}) std::signal(signal, name_the_seed_and_die);
  return Campaign(options).run() ? 0 : 1;
}
