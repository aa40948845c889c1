// Reads small ranges of a bucket as a worker does, and prints what that takes. bucket_reads.py
// runs it.
//
//     bucket_reads ENDPOINT CALLERS RANGES_IN_A_BATCH SECONDS
#include <sys/resource.h>
#include <algorithm>
#include <ctime>
#include <list>
#include <thread>

#include "store/cluster_store.h"

int main(int count, char** words) {
  using namespace patchcensus;
  using Clock = std::chrono::steady_clock;
  if (count != 5) return 2;
  const auto store =
      open_cluster_store(
          {.location = "s3://bucket", .endpoint = words[1], .access_key = "a", .secret_key = "b"},
          "id")
          .value();
  const std::vector<StoreRange> ranges(std::stoul(words[3]), {"maps/pack", 4096, 16 << 10});
  const double seconds = std::stod(words[4]);
  const auto end = Clock::now() + std::chrono::duration<double>(seconds);
  std::mutex mutex;
  std::vector<double> waits;
  size_t failed = 0;
  std::list<std::jthread> callers;
  for (size_t left = std::stoul(words[2]); left > 0; --left) {
    callers.emplace_back([&] {
      for (auto began = Clock::now(); began < end; began = Clock::now()) {
        const bool is_whole = std::ranges::all_of(store->get_ranges(ranges), [](const auto& bytes) {
          return bytes && bytes->size() == 16 << 10;
        });
        if (!is_whole) std::this_thread::sleep_for(std::chrono::milliseconds(100));
        const std::lock_guard lock(mutex);
        is_whole ? waits.push_back(std::chrono::duration<double>(Clock::now() - began).count())
                 : void(++failed);
      }
    });
  }
  callers.clear();
  if (waits.empty()) return 1;
  std::ranges::sort(waits);
  const auto reads = static_cast<double>(waits.size() * ranges.size());
  rusage used{};
  getrusage(RUSAGE_SELF, &used);
  fmt::print("{:.0f} reads/s, {:.0f} us a read, batch p50 {:.3f} p99 {:.3f} s, {} failed, {} MB\n",
             reads / seconds, static_cast<double>(std::clock()) * 1e6 / CLOCKS_PER_SEC / reads,
             waits[waits.size() / 2], waits[waits.size() * 99 / 100], failed, used.ru_maxrss >> 10);
}
