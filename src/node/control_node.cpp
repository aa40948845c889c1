#include "node/control_node.h"
#include "node/etcd_version.h"

#include <malloc.h>
#include <unistd.h>
#include <csignal>

#include "api/api_server.h"
#include "base/memory_meter.h"
#include "cluster/driver.h"
#include "control/control.h"
#include "control/proof/prover.h"
#include "net/asio_loop.h"
#include "net/sha256.h"
#include "node/backup.h"
#include "node/control_servers.h"
#include "node/control_settings.h"
#include "node/etcd_command.h"
#include "node/heap_trimming.h"
#include "node/last_words.h"
#include "node/logging.h"
#include "node/membership.h"
#include "node/node_dir.h"
#include "node/pulses.h"
#include "node/renewal.h"
#include "node/restored_node.h"
#include "node/store_watch.h"
#include "sandbox/sandbox.h"
#include "sandbox/sandbox_process.h"
#include "store/deadlines.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

// Nothing depends on a tidy end, so a call to a silent store is not waited for longer than this.
constexpr unsigned seconds_to_end = 5;
constexpr auto time_to_write_usage = 300ms;

// The second is for a ledger that does not answer. The node is of no use meanwhile anyway, and if
// it ended, the job would go on to another node with nothing against it.
constexpr auto time_to_log_a_crash = 1s;
constexpr auto time_to_report_a_crash = 20s;

// One for each user who has lately sent polygons in another CRS, as far as the memory allows.
constexpr size_t most_idle_sandboxes = 256;
constexpr size_t most_idle_sandboxes_of_one_user = 12;

constexpr int most_lost_threads = 256;
constexpr auto time_to_write_the_log = 100ms;

// For planning jobs and merging their roots.
constexpr int driver_threads = 16;

DriverSettings driver_settings(const Config& config, size_t node) {
  const Settings& tuned = config.settings;
  DriverSettings settings{static_cast<Lane>(node), {tuned.pools, tuned.fan_in, tuned.grain_side}};
  for (Lane lane = 0; lane < config.control.size(); ++lane) {
    settings.lane_of_node[config.control[lane].name] = lane;
  }
  return settings;
}

// Otherwise each thread's heap keeps the pages of answers that have been sent, and the node uses
// twice the memory that its users have reserved. malloc_trim does not free the end of such a
// heap, and there may be hundreds of them, so each may keep only a little there.
void keep_heaps_small() {
  mallopt(M_MMAP_THRESHOLD, 8 << 20);
  mallopt(M_TRIM_THRESHOLD, 1 << 20);
  mallopt(M_MXFAST, 0);  // As on a worker.
}

void report_crashes(const Config& config, Surroundings& surroundings) {
  surroundings.life_id = surroundings.random_id();
  surroundings.last_crash = keep_last_words_in(config.dir + "/crash", surroundings.life_id);
  surroundings.job_that_crashed = job_that_crashed;
  surroundings.on_crash_counted = last_words_are_heard;
  hold_until_heard(time_to_report_a_crash);
  allow_last_words_on_jobs(time_to_log_a_crash);
}

void report_health(const Config& config, const std::shared_ptr<ClusterStore>& store,
                   ControlServers& servers, Surroundings& surroundings) {
  surroundings.was_stopped_cleanly = !read_note(config).empty();
  surroundings.memory_bytes = memory_with_sandboxes_bytes;
  surroundings.store_refusal = [store] { return store->refusal(); };
  surroundings.is_store_away = [store] { return store->is_away(); };
  surroundings.ledger_space = [&servers] { return servers.ledger_space(); };
  surroundings.store_silence = [store] { return store->silence(); };
}

void report_silent_nodes(const Config& config, Pulses& pulses, Surroundings& surroundings) {
  surroundings.is_node_silent = [&](const std::string& name) {
    return pulses.is_silent(std::ranges::find(config.control, name, &ControlAddress::name) -
                            config.control.begin());
  };
}

Result<> check_needs_of_servers(const Config& config) {
  TRY(check_listening(config));
  TRY(check_etcd_version(config.settings));
  TRY(find_program(config.settings.nats_program));
  return {};
}

void limit_memory(const Config& config, AsioLoop& loop) {
  limit_memory_of_all_tasks(config.settings.memory.all_roots_bytes());
  trim_heap_as_it_grows(loop, config.settings.memory.root_bytes() / 4);
  trim_heap_after_bursts(loop);
}

PeerSettings peer_settings(const Config& config, size_t node) {
  return {.node = static_cast<uint32_t>(node),
          .nodes = static_cast<uint32_t>(config.control.size()),
          .secret = sha256_of("proof " + config.credentials.key)};
}

}  // namespace

Result<> run_control_node(const Config& config, const std::filesystem::path& local_dir,
                          bool is_rehearsal) {
  collect_earlier_children();
  use_sandboxes(most_idle_sandboxes, most_idle_sandboxes_of_one_user);
  TRY_ASSIGN(const size_t node, control_node_number(config));
  TRY(check_needs_of_servers(config));
  TRY_ASSIGN(const FileLock lock, claim_node_dir(config));
  raise_open_file_limit();
  keep_heaps_small();
  start_logging(config.name);
  NodeState state(config.name, local_dir);
  state.set_waiting_for(still_starting);
  if (has_restored_ledger(config)) return run_restored_node(config, node, state, is_rehearsal);
  TRY(check_no_twin_runs(config, node));
  TRY_ASSIGN(const auto store, open_cluster_store(config.store, config.cluster_id));
  store->cache_ranges_in({.memory = &process_memo()});
  const std::jthread store_watch = watch_store(store, config);

  AsioLoop loop(Control::offload_threads + Prover::offload_threads + driver_threads);
  std::function<void()> stop = [&] { loop.stop(); };
  loop.on_stop_signal([&] {
    keep_note(config, "stopped\n");
    stop();
  });
  ControlServers servers(config, node, store, state);

  NatsSettings lanes = engine_settings(config);
  lanes.control = true;
  TRY_ASSIGN(const auto engine, open_nats_engine(loop, lanes));
  Workloads workloads(store, {}, s3_sources_of(config), config.settings.memory.root_bytes());
  limit_memory(config, loop);
  Runtime runtime{loop, *engine, workloads, lanes.address};
  runtime.is_store_away = [store] { return store->is_away(); };
  Driver driver(runtime, driver_settings(config, node));
  Surroundings surroundings = real_surroundings();
  const auto timely_store = with_deadlines_if_folder(store);
  const PeerSettings peers = peer_settings(config, node);
  Prover prover({loop, *engine, driver, *store, *timely_store, servers, surroundings.random},
                peers);
  runtime.newest_stamp = [&prover] { return prover.newest_stamp(); };
  runtime.once_store_is_proven = std::bind_front(&Prover::once_proven, &prover);
  Pulses pulses(loop, *engine, prover, peers);
  engine->start(pulses);

  report_silent_nodes(config, pulses, surroundings);
  surroundings.proof = &prover;
  report_crashes(config, surroundings);
  report_health(config, store, servers, surroundings);
  Control control(loop, prover.ledger(), *timely_store, driver, control_settings(config),
                  std::move(surroundings));
  control.context.meters.votes = [&state] { return state.waiting_for().empty(); };
  stop = [&, at_once = stop] {
    loop.after(time_to_write_usage, at_once);
    control.context.usage.write_now(at_once);
  };
  TRY_ASSIGN(const auto api, serve_api(api_settings(config, node), control));
  keep_note(config, "");  // Only now, as a start that fails is no death.
  // Its servers end with the threads that started them, and its next life starts them again.
  watch_lost_threads(loop, {most_lost_threads, config.settings.memory.all_roots_bytes() / 2}, [&] {
    keep_note(config, "stopped\n");
    std::this_thread::sleep_for(time_to_write_the_log);
    execute_anew();
  });
  loop.run();
  std::signal(SIGALRM, [](int /*number*/) { _exit(0); });
  alarm(seconds_to_end);
  end_sandboxes_for_good();
  loop.join_offloads();
  return {};
}

}  // namespace patchcensus
