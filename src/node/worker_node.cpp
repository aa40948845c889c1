#include "node/worker_node.h"

#include <malloc.h>
#include <spdlog/spdlog.h>
#include <tbb/info.h>
#include <unistd.h>
#include <fstream>

#include "analyses/request_tail.h"
#include "base/bytes.h"
#include "base/memo.h"
#include "base/text.h"
#include "cluster/pools.h"
#include "cluster/worker.h"
#include "control/store_layout.h"
#include "engine/chunks.h"
#include "net/asio_loop.h"
#include "net/time_account.h"
#include "node/last_words.h"
#include "node/logging.h"
#include "node/node_dir.h"
#include "node/node_state.h"
#include "node/process.h"
#include "node/renewal.h"
#include "node/store_watch.h"
#include "packed/chores.h"
#include "sandbox/sandbox.h"
#include "sandbox/sandbox_process.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

uint32_t cores_of(const Config& config) {
  const uint32_t chosen = config.settings.worker_cores;
  return std::min<uint32_t>(chosen > 0 ? chosen : tbb::info::default_concurrency(),
                            max_worker_cores);
}

WorkerCache cache_of(const Config& config) {
  if (config.settings.cache_bytes == 0) return {.memory = &process_memo()};
  const bool is_shared = !config.settings.shared_cache.empty();
  const std::string folder = is_shared ? config.settings.shared_cache : config.dir + "/cache";
  const auto files = std::make_shared<DiskCache>(folder, config.settings.cache_bytes, maps_area);
  if (!is_shared) files->keep_ranges_too();
  return {files, is_shared, &process_memo(), std::make_shared<Chores>()};
}

// A job whose every read hangs costs each core a thread every 15 s, so this takes minutes.
RenewalSettings renewal_settings(const Config& config) {
  const uint32_t cores = cores_of(config);
  const uint64_t budget_bytes = config.settings.memory.worker_bytes(cores);
  return {.most_lost_threads = std::min(12 * static_cast<int>(cores), 1024),
          .most_lost_bytes = budget_bytes / 4,
          .most_process_bytes = budget_bytes + cores * (uint64_t{320} << 20)};
}

// Trims the cache, and closes an import's source and a job's edits after 10 idle seconds. If a
// further task comes, it opens them again. One thread does both, to keep an idle worker small.
std::jthread keep_tidy(Workloads& workloads) {
  return std::jthread([&workloads, cache = workloads.cache().files](const std::stop_token& stop) {
    auto until_trim = 0ms;
    auto until_closing = 0ms;
    while (!stop.stop_requested()) {
      if (until_trim == 0ms) until_trim = cache ? cache->trim() : 1h;
      if (until_closing == 0ms) {
        workloads.close_idle_imports(/*rounds=*/5);
        drop_idle_changes(/*rounds=*/5);
        until_closing = 2s;
      }
      const auto pause = std::min(until_trim, until_closing);
      rest(stop, pause);
      until_trim -= pause;
      until_closing -= pause;
    }
  });
}

// Zero if the file lacks that word.
uint64_t number_after(std::string_view name, const char* path) {
  std::ifstream file(path);
  std::string word;
  while (word != name && file) file >> word;
  uint64_t number = 0;
  file >> number;
  return number;
}

// On the whole machine, those at a cgroup's limit too. A cgroup's own count goes with its
// container.
uint64_t kernel_kills() {
  return number_after("oom_kill", "/proc/vmstat");
}

// Watchdogs begin to kill when about a tenth is left.
bool exhausts_its_machine() {
  const uint64_t left_kib = number_after("MemAvailable:", "/proc/meminfo");
  return left_kib < number_after("MemTotal:", "/proc/meminfo") / 8 &&
         left_kib << 10 < memory_with_sandboxes_bytes();
}

void set_up_heap(uint32_t cores) {
  // Task after task reuses the same memory without a page fault, until the worker has been idle.
  // Indexing one pack takes about 50 MB, and faulting that in afresh cost a tenth of an import.
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  mallopt(M_TRIM_THRESHOLD, 64 << 20);
  // Sorting these lists of small blocks back into the heap took 2% of a small query.
  mallopt(M_MXFAST, 0);
  // With an arena for each thread, each kept its own peak, and together they passed 1 GB a core.
  mallopt(M_ARENA_MAX, static_cast<int>(cores));
}

void limit_memory(const Config& config, uint32_t cores) {
  set_up_heap(cores);
  limit_memory_of_all_tasks(config.settings.memory.worker_bytes(cores));
  const uint64_t chosen_bytes = config.settings.memory_cache_bytes;
  process_memo().set_budget(chosen_bytes == 0 ? limit_of_all_tasks_bytes() / 3
                                              : std::min(chosen_bytes, limit_of_all_tasks_bytes()));
}

void follow_store(AsioLoop& loop, Worker& worker, ClusterStore& store, bool is_ours) {
  if (is_ours || !store.is_away()) {
    return loop.after({}, [&worker, is_ours] { is_ours ? worker.come_back() : worker.leave(); });
  }
  // By then the control nodes know whether they have lost the folder too. Until then, the tasks
  // that need it fail, and are tried elsewhere.
  loop.after(750ms, [&] {
    if (store.is_away()) worker.leave_but_for_queries();
  });
}

}  // namespace

Result<> run_worker_node(const Config& config) {
  collect_earlier_children();
  use_sandboxes(/*most_idle=*/cores_of(config) + 2);
  TRY_ASSIGN(const FileLock lock, claim_node_dir(config));
  raise_open_file_limit();  // Each of its threads may keep connections to the store.
  start_logging(config.name);
  TRY_ASSIGN(const auto store, open_cluster_store(config.store, config.cluster_id));
  allow_last_words(400ms);
  Workloads workloads(store, cache_of(config), s3_sources_of(config),
                      config.settings.memory.task_bytes);
  store->cache_ranges_in(workloads.cache().ranges());

  const uint32_t cores = cores_of(config);
  limit_memory(config, cores);
  TimeAccount::size_for_cores(static_cast<int>(cores));
  AsioLoop loop(Worker::offload_threads_per_core * static_cast<int>(cores), 3s);
  const NatsSettings settings = engine_settings(config);
  TRY_ASSIGN(auto engine, open_nats_engine(loop, settings));
  Runtime runtime{loop, *engine, workloads, settings.address};
  std::function<void()> renew;
  const auto on_heap_in_pieces = [&] {
    spdlog::warn("This worker starts anew, since the gaps in its heap fill its RLIMIT_DATA.");
    loop.after({}, renew);
  };
  Worker worker(
      runtime,
      {.name = config.name,
       .number = number_of_worker(config.name),
       .cores = cores,
       .store_silence = [&] { return store->silence(); },
       .expect_stamp = std::bind_front(&ClusterStore::expect_stamp, store),
       .set_refusal = std::bind_front(&ClusterStore::set_copy_refusal, store),
       .is_crashing = is_crashing,
       .job_that_crashed = job_that_crashed,
       .memory_bytes = memory_with_sandboxes_bytes,
       .memory = config.settings.memory,
       .count_waiting_thread = std::bind_front(&AsioLoop::count_waiting_thread, &loop),
       .on_busy_user = [](const auto& user) { TimeAccount::of(user).count_as_busy(); },
       .lower_priority_of = [](const auto& name) { TimeAccount::of(name).stay_overdrawn(); },
       .is_behind_with_sending = is_behind_with_sending,
       .on_heap_in_pieces = on_heap_in_pieces,
       .kernel_kills = kernel_kills,
       .exhausts_its_machine = exhausts_its_machine,
       .last_lifes_note = take_note(config),
       .keep_note = [&config](const std::string& note) { keep_note(config, note); }});
  // The worker takes no work until the store has shown that it is this cluster's.
  worker.leave();
  engine->start(worker);
  const auto on_change = [&](bool is_ours) { follow_store(loop, worker, *store, is_ours); };
  const std::jthread store_watch =
      watch_store(store, config, on_change, [&] { return worker.has_tasks(); });
  const std::jthread tidying = keep_tidy(workloads);
  loop.on_stop_signal([&] { worker.drain([&] { loop.stop(); }); });
  bool must_renew = false;
  renew = [&] {
    must_renew = true;
    worker.leave();
    loop.stop();
  };
  watch_lost_threads(loop, renewal_settings(config), renew);
  loop.run();

  // Once the hand-backs are out, nothing here is worth waiting for.
  engine.reset();
  loop.abandon_offloads();
  finish_logging();
  if (must_renew) execute_anew();
  end_sandboxes_for_good();
  _exit(0);
}

}  // namespace patchcensus
