// Every timing and count that the scheduling rules use, with the measurement or fault behind it.
//
// None of them can change an answer: a wrong guess costs time or repeats work. Each rule has a
// script in tests/unit/cluster/scripts/, and journal/scheduling-rules.md says what happens without
// it. The names in brackets below are the files in journal/ that hold the measurements.
#pragma once

#include <algorithm>

#include "base/hang_watch.h"

namespace patchcensus::timing {

using namespace std::chrono_literals;

// Heartbeats and reviews
//
// Their rates fall as a task ages and as the lane's lag rises. At fixed rates, 1,000 workers on 8
// cores spent the processors on timers, and jobs of a few core-seconds took minutes [overload].

// A warm job is over in 150 ms, so noticing a death used to be most of its cost. A young task
// therefore sends heartbeats faster [dispatch].
inline constexpr Duration young_task_age = 300ms;
inline constexpr Duration young_heartbeat_every = 25ms;

// An older task's death is noticed within a quarter of the time that it has run, or 1.75 s.
[[nodiscard]] constexpr Duration heartbeat_period(Duration age, Duration lag) {
  const Duration by_age =
      age < young_task_age ? young_heartbeat_every : std::clamp<Duration>(age / 14, 100ms, 500ms);
  return std::clamp<Duration>(lag, by_age, 2s);
}

// How often a lead looks at its parts.
[[nodiscard]] constexpr Duration review_period(Duration age, Duration lag) {
  return std::clamp<Duration>(std::max(age / 20, lag / 2), 10ms, 500ms);
}

// Added to every wait for a message, because the sender's connection may be slower than ours.
// Without it, four times as many jobs had tasks retried on an overloaded cluster [overload].
[[nodiscard]] constexpr Duration slack_for(Duration lag) {
  return 4 * lag;
}

// The tasks of a busy driver are calm: most of them answer before their first heartbeat is due.
// With 25 ms, a job of a burst took 310 messages in place of 155 [one-dispatcher].
inline constexpr Duration calm_heartbeat_every = 500ms;

// A task's body

// A task that may well be handed back carries no more than this.
inline constexpr size_t small_body_bytes = 2048;

// A worker asks with every heartbeat, and a large body takes a while.
inline constexpr Duration send_body_again_after = 1s;
[[nodiscard]] constexpr Duration time_to_send(size_t bytes) {
  return 20ms * static_cast<int64_t>(bytes >> 20);
}

// Choosing a worker (Dispatcher) [direct-dispatch]

// A few leaves more than cores keep the cores busy while an answer and the next task are on their
// way. Many more would be kept from the pool's other workers, which may be quicker. Urgent leaves
// often take less time than that way.
[[nodiscard]] constexpr uint32_t enough_leaves(uint32_t cores, bool urgent) {
  return cores + (urgent ? cores : cores / 4);
}

// For so long, a worker's word on its load is believed.
[[nodiscard]] constexpr Duration load_holds_for(bool urgent) {
  return urgent ? 50ms : 500ms;
}

// A leaf spills once it has waited about as long as a worker without its files would take. At 250
// ms for cached leaves too, a burst of 250 jobs took 23.8 s in place of 8.8 [dispatch].
[[nodiscard]] constexpr Duration spill_after(bool urgent, bool needs_cache) {
  if (urgent) return needs_cache ? 100ms : 0ms;
  return needs_cache ? 1500ms : 250ms;
}

// Such leaves spilled after 1.5 s, or got backups. Without their index, those kept workers busy, so
// that yet more spilled [observatory-on-machines].
inline constexpr Duration spill_of_indexed_leaf_after = 5s;

// The leaves of large queries start as if they had come this much later. So a remembered state, or
// the country's few folds on one worker, pass a state whose border is being labeled
// [large-queries].
[[nodiscard]] constexpr Duration gives_way_for(Duration likely_time) {
  return std::min<Duration>(32 * likely_time, 800ms);
}

// A leaf that stands in line looks this often for a free core elsewhere. When all did so at every
// review and every answer, that filled the thread of each worker [observatory-on-machines].
[[nodiscard]] constexpr Duration choose_again_after(bool urgent) {
  return urgent ? 10ms : 75ms;
}

// A worker that has said nothing about a task for this long has probably not got it.
[[nodiscard]] constexpr Duration first_word_within(uint32_t times_unheard) {
  return 150ms * (int64_t{1} << std::min(times_unheard / 2, 4U));
}

// After so many, the job says that its tasks reach nobody.
inline constexpr uint32_t times_unheard_to_say_so = 6;

// A job's late leaf is offered to workers who may have a free core. Each refusal doubles a
// process's pause between such offers, and each acceptance halves it. Or a full cluster would drown
// in them.
inline constexpr Duration shortest_pause_of_offers = 4ms;
inline constexpr Duration longest_pause_of_offers = 500ms;

// A larger body would be late for that, so it is sent once the worker asks for it.
inline constexpr size_t most_body_bytes_with_task = 1 << 20;

// A piece of a query is planned to take 30 ms at most.
[[nodiscard]] constexpr Duration hedge_after(bool urgent, Duration usual_time) {
  return (urgent ? 40ms : 1s) + 3 * usual_time;
}
// Another worker would most likely have to fetch the same blocks.
inline constexpr Duration later_hedge_for_a_fetch = 500ms;
inline constexpr int time_per_hedge_time = 10;
inline constexpr Duration most_hedge_budget = 3s;

// Losing one race may be chance, and is one strike. Silence seldom is.
inline constexpr uint32_t strikes_for_silence = 3;
inline constexpr uint32_t most_strikes = 7;
[[nodiscard]] constexpr Duration set_aside_for(uint32_t strikes) {
  return 50ms * (int64_t{1} << strikes);
}

inline constexpr Duration forget_worker_after = 1min;

// A task that a worker holds (Slot)

// A worker is presumed dead after this long without a heartbeat. The timeout grows with each retry,
// so that a machine too busy to send them in time still finishes, and it covers three and a half of
// the periods that the worker announced [overload].
[[nodiscard]] constexpr Duration silence_timeout(uint32_t retries, Duration announced_period) {
  return std::max(std::min<Duration>(350ms * (1 + retries), 3s), announced_period * 7 / 2);
}

// Once half the parts are done, four missed heartbeats start a backup: 100 ms for a young task.
// With that, killing 10% of 800 workers made the worst wait 0.42 s, against a usual p99 of 0.38
// [dispatch].
[[nodiscard]] constexpr Duration backup_after_silence(Duration announced_period) {
  return 4 * std::max(young_heartbeat_every, announced_period);
}

// A leaf is a straggler after this long. Twice the usual time plus 20 ms raised the p99 of 384
// workers from 0.29 to 0.41 s [dispatch].
[[nodiscard]] constexpr Duration straggler_after(Duration usual_run) {
  return 3 * usual_run + 100ms;
}

// A leaf that has waited this long for its turn in a worker is offered to another. One of 0.2 ms
// once waited 2.7 s behind long ones, while other workers were idle [sharing-workers].
[[nodiscard]] constexpr Duration longest_wait_in_worker(bool is_calm) {
  return is_calm ? 1000ms : 250ms;
}

// Work that gives no sign of life for this long is presumed to hang.
inline constexpr Duration stuck_limit = hang_limit;

// The same for a leaf that begins while another hangs in its worker, or while it hangs elsewhere
// itself. At 15 s for each, tasks stood in line in such workers for minutes [hung-reads].
inline constexpr Duration stuck_limit_after_a_hang = 1s;

// A worker that gives tasks back for that reason tries one again after this long. Each trial may
// cost a thread. A job that has hung there already must not use up the trials of the others.
[[nodiscard]] constexpr Duration trial_after(bool has_job_hung) {
  return has_job_hung ? 30s : 25s;
}

// A read that hangs may never return, though the fault is mended, and there may be no other node.
// So the process begins the work again on another thread: after 30 s, and then every 45 s, so that
// it goes on within a minute of the repair. A read that is only slow shows life, and is left alone.
[[nodiscard]] constexpr Duration begin_again_after(uint32_t times_before) {
  return (times_before == 0 ? 2 : 3) * stuck_limit;
}

// The original and its backups.
inline constexpr size_t most_workers_per_task = 3;

// A task that hangs on all of those gets one more after 15 s, then after a minute, and so on. Each
// may lose a thread for good, so a lasting hang must not take every worker [failure-policy].
[[nodiscard]] constexpr Duration further_backup_after(size_t further_backups) {
  return stuck_limit * (int64_t{1} << std::min<size_t>(2 * further_backups, 20));
}

// Retries (Slot, Lead and Driver). failure_policy.h says when they end.

// The delay stays at a second for short outages. It then grows, so that the tasks of a job whose
// source is away for minutes do not keep the workers from other jobs.
[[nodiscard]] constexpr Duration retry_delay(uint32_t retries) {
  return std::min<Duration>(20ms * (int64_t{1} << std::min(retries, 20U)),
                            1s * std::clamp(retries / 10, 1U, 15U));
}

// After more outages than this, a leaf leaves its pool. All the workers of its own may
// have lost the store or an import's source, as a pool has only three to six.
inline constexpr uint32_t outages_in_own_pool = 2;

// Two jobs that killed the last worker together came back together, for ever, and neither could be
// blamed. So after many deaths, each job adds a delay of its own [simulation]. After more than
// chance explains the delay grows long, so that other jobs find living workers meanwhile. It grows
// by steps, or a job that was only unlucky would spend the rest of its deadline in it.
inline constexpr uint32_t deaths_for_long_delays = 25;
inline constexpr Duration longest_delay_after_deaths = 30s;
[[nodiscard]] constexpr Duration delay_after_deaths(uint64_t job_hash, uint32_t deaths) {
  const Duration jitter = 1ms * ((job_hash * (2 * deaths + 1) >> 32) % 1000);
  if (deaths < deaths_for_long_delays) return deaths < 8 ? 0ms : jitter;
  return jitter * std::min<int64_t>(int64_t{3} * (deaths - deaths_for_long_delays + 1),
                                    longest_delay_after_deaths / 1s);
}

// A fault counts against its job until the retry has had this long to meet it again. After that,
// the retry is waiting its turn or computing, and nothing shows that the fault still lasts.
inline constexpr Duration fault_outlasts_retry = 3s;

// Between two attempts at a step of a lead's or a driver's own, such as opening the map.
inline constexpr Duration own_retry_after = 250ms;

// Worker

inline constexpr Duration presence_every = 2s;

// A worker that is told to stop hands back what it has not finished by then. A leaf is planned to
// take half a second at most, and `cluster down` waits for three.
inline constexpr Duration longest_drain = 2s;

// A shorter answer stays on its job's lane, where the loss of another lane cannot touch it.
inline constexpr size_t long_answer_bytes = 8 << 10;

// A core that has only just become free is about to get its own pool's next leaf.
inline constexpr Duration take_spare_tasks_after = 10ms;

// Nobody else would call off the tasks of a dead lead [simulation]. So a worker asks this often
// whether a task is still wanted, and drops it if the lead does not say so in time.
inline constexpr Duration ask_lead_every = 3s;
[[nodiscard]] constexpr Duration lead_timeout(bool may_start) {
  return may_start ? 3 * ask_lead_every : ask_lead_every;
}

// A worker whose tasks fail at once seldom holds one, but still needs to know when its store is
// back.
inline constexpr Duration expect_more_tasks_for = 3s;

// Well within the time that a crashed process has left to report (node/last_words.h).
inline constexpr Duration look_for_a_crash_every = 100ms;

// A leaf that was stopped for lack of memory has come back by then, unless it went elsewhere.
inline constexpr Duration forget_stopped_job_after = 1min;

// Starting anew costs other leaves their work, so gaps in the heap must have proved to last.
inline constexpr uint32_t stops_by_gaps_to_start_anew = 6;

// Driver

inline constexpr Duration driver_review_every = 250ms;

// New work leaves a lane that is this much slower than another. Zones may lie 30 ms apart.
[[nodiscard]] constexpr bool is_far_slower(Duration lag, Duration other_lag) {
  return lag > 4 * other_lag + 40ms;
}

// One presence may be lost.
inline constexpr Duration presence_timeout = 2 * presence_every + 1s;

// A control node that hears no worker says so only after this long. Workers answer its roll call
// at once, but may take 600 ms to connect to a server that has just started.
inline constexpr Duration roll_call_takes = 1s;
inline constexpr Duration first_lane_within = 3s;

// Workers often start together, and assigning them together saves moving them between pools.
inline constexpr Duration assign_new_workers_after = 10ms;

// Seating workers, and telling each its partners, takes time in the square of their number, on the
// thread that also answers users. A thousand false announcements held that for 10 s. So beyond this
// much at a stretch it gets half of the time. What is left out is made up for at the next presence.
inline constexpr Duration longest_seating = 1s;

// A driver with this many large jobs cuts the next into as few leaves as it can. That took a burst
// of 250 jobs from 7.0 s to 2.9 [fewer-messages].
inline constexpr int jobs_of_a_busy_driver = 2;

// It also gives the whole of a plain census with so many leaves to one worker, since joining their
// answers was 57% of its own time in a burst [one-dispatcher].
inline constexpr size_t leaves_worth_another_lead = 8;

// A job that had to make room in memory, and whose turn to go first has not come, tries its luck.
[[nodiscard]] constexpr Duration try_for_memory_after(uint32_t times_refused) {
  return 2s * (int64_t{1} << std::min(times_refused, 6U));
}

// ShardLoader

// The pause after a read is the square of its duration over 40 ms: next to nothing while the store
// is prompt, and seconds once it is saturated. Without a pause, hundreds of loaders filled the
// store's queue, and jobs took 10 to 15 s instead of 3 to 4 [caches].
[[nodiscard]] constexpr Duration pause_after_read(Duration took) {
  return std::min<Duration>(took * took.count() / Duration(40ms).count(), 5s);
}

// A cloud's bucket takes this long even when it is idle. It does not count towards the pause while
// jobs miss the cache, since they would fetch the same files.
inline constexpr Duration read_of_a_far_store = 100ms;

// Further copies wait until the worker has held no task of a large job for this long. Each pause
// between jobs earns some waiting. Once that is spent, the copies go on beside the jobs, on the
// cores that are free, so they get at least a tenth of the time [planet].
inline constexpr Duration job_has_passed_after = 100ms;
inline constexpr int wait_for_jobs_per_pause = 9;
inline constexpr Duration longest_wait_for_jobs = 5s;

// First copies are loaded beside the leaves for this long after a job has missed the cache, unless
// the job before it to do so was the same one. A lone job is quickest with all the cores. But jobs
// on a cold cache cost five times as much, so a steady load never left a core free [cold-caches].
inline constexpr Duration load_beside_leaves_for = 3s;

// While workers come and go, a further copy may be another's by the time that it is loaded.
inline constexpr Duration pools_have_settled_after = 3s;

// While a collection is imported, a further copy would soon have to give way to a first one.
inline constexpr Duration longest_gap_between_imports = 20s;

// After the store did not answer, or a task missed a cache that is full or still being filled.
inline constexpr Duration survey_again_after = 10s;

// The files that were in the way may no longer be in use by then.
inline constexpr Duration survey_a_full_cache_after = 1min;

// Every control node answers a presence within this time.
inline constexpr Duration remove_dead_maps_after = presence_timeout;

}  // namespace patchcensus::timing
