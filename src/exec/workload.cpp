#include "exec/workload.h"

#include <ctime>

#include "census/reuse.h"
#include "packed/packed_map.h"
#include "sandbox/sandbox.h"
#include "store/store_reads.h"

namespace patchcensus {
namespace {

uint64_t thread_cpu_microseconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1'000'000 + time.tv_nsec / 1'000 + sandbox_time_of_this_thread().count();
}

}  // namespace

void Effort::operator+=(const Effort& other) {
  cpu_microseconds += other.cpu_microseconds;
  store_bytes += other.store_bytes;
  cache_bytes += other.cache_bytes;
  cache_misses += other.cache_misses;
  tiles += other.tiles;
  trace += other.trace;
  tasks += other.tasks;
  retries += other.retries;
  stored_bytes += other.stored_bytes;
  reused_cells += other.reused_cells;
  store_reads += other.store_reads;
  bytes_of_store_reads += other.bytes_of_store_reads;
  for (const std::string& folder : other.bad_derived) add_once(bad_derived, folder);
  largest_answer_bytes = std::max(largest_answer_bytes, other.largest_answer_bytes);
}

Result<Product> metered(const std::function<Result<Product>()>& step) {
  const uint64_t cpu_before = thread_cpu_microseconds();
  const BytesRead before = bytes_read_by_thread();
  const uint64_t reused_before = cells_reused_by_thread;
  const StoreReads reads_before = store_reads_of_thread();
  TRY_ASSIGN(Product product, step());
  product.effort += {.bad_derived = std::exchange(bad_derived_of_thread, {})};
  product.effort.store_reads += store_reads_of_thread().count - reads_before.count;
  product.effort.bytes_of_store_reads += store_reads_of_thread().bytes - reads_before.bytes;
  product.effort.reused_cells += cells_reused_by_thread - reused_before;
  product.effort.cpu_microseconds += thread_cpu_microseconds() - cpu_before;
  product.effort.store_bytes += bytes_read_by_thread().from_store - before.from_store;
  product.effort.cache_bytes += bytes_read_by_thread().from_cache - before.from_cache;
  product.effort.cache_misses += bytes_read_by_thread().cache_misses - before.cache_misses;
  return product;
}

}  // namespace patchcensus
