#include <gmock/gmock.h>

#include "control/result_file.h"
#include "control/store_layout.h"
#include "ledger/keys.h"
#include "unit/control/control_fixture.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

class TakeoverTest : public ControlTest {
 protected:
  TakeoverTest() {
    first = &add_node();
    finish(*first, submit_import(*first));
    id = submit_census(*first).value().job.id;
  }

  Node& add_watchful_node() {
    settings.take_over_after = 200ms;
    return add_node();
  }

  // Once its heartbeat tells of that many jobs, `first` dies and starts again.
  void kill_and_restart(size_t running, uint64_t memory_bytes = 0) {
    run_until([&] { return first->runner.orders.size() == running; });
    for (int heartbeats = 0; heartbeats < 6; ++heartbeats) {
      if (heartbeats == 3) first->memory_bytes = memory_bytes;
      const auto revision = [&] {
        return first->control.context.live().heartbeats.at("control-0").revision;
      };
      run_until([&] { return first->control.context.live().heartbeats.contains("control-0"); });
      run_until([&, before = revision()] { return revision() != before; });
    }
    first->line.cut = true;
    first = &add_node("control-0");
  }

  Node* first;
  std::string id;
};

TEST_F(TakeoverTest, ANodeWithoutItsStoreOrTheLedgerTellsWorkersOfNoOutdatedMaps) {
  Node& second = add_node();
  const auto both_agree = [&] { return first->runner.maps == second.runner.maps; };
  const LiveMaps before = second.runner.maps;
  first->why_store_is_away = "The folder is not mounted.";
  finish(second, submit_import(second, /*overwrite=*/true));
  run_until([&] { return second.runner.maps.newest != before.newest && both_agree(); });

  first->line.cut = true;
  run_until([&] { return first->control.context.ledger.is_lost(); });
  EXPECT_FALSE(first->runner.maps.is_known);
  first->line.cut = false;
  run_until(both_agree);
}

TEST_F(TakeoverTest, AReplacedDriverThatWakesChangesNothing) {
  first->line.polls_cut = true;
  Node& heir = add_watchful_node();
  const JobRecord ended = finish(heir, id);
  EXPECT_EQ(ended.takeovers, 1);

  // It still believes that the job is its own, and can write to the ledger and to the store.
  first->line.answers_to_lose = 1;
  compute(*first, id);
  run_until([&] { return first->line.answers_to_lose == 0; });
  EXPECT_EQ(look_up(heir, id).attempt, ended.attempt);
  EXPECT_THAT(read_result(*store, result_folder(id, ended.attempt)).value().document,
              testing::HasSubstr("control-1"));
}

TEST_F(TakeoverTest, ANodeThatSeesNoWorkersGivesItsJobsToOneThatDoes) {
  first->runner.workers.clear();
  Node& heir = add_watchful_node();
  run_until([&] { return heir.runner.orders.contains(id) && !first->runner.orders.contains(id); });
  EXPECT_EQ(finish(heir, id).state, JobState::done);
}

TEST_F(TakeoverTest, JobsLeaveANodeThatHasLostTheStoreOnlyForOneThatHasIt) {
  Node& heir = add_node();
  const auto silence_in_heartbeat = [&] {
    const auto* heartbeat = find_in(heir.control.context.live().heartbeats, "control-0");
    return heartbeat ? heartbeat->record.store_silence_ms : 0;
  };
  first->store_silence = heir.store_silence = 1min;
  run_until([&] { return silence_in_heartbeat() > 0; });
  const std::string later = submit_census(*first).value().job.id;
  EXPECT_EQ(look_up(heir, id, 100ms).driver, "control-0");

  heir.store_silence = {};
  EXPECT_EQ(finish(heir, id).takeovers, 1);
  EXPECT_EQ(finish(heir, later).takeovers, 1);

  first->store_silence = {};
  run_until([&] { return silence_in_heartbeat() == 0; });
  EXPECT_EQ(finish(*first, submit_census(*first).value().job.id).takeovers, 0);
}

TEST_F(TakeoverTest, ALongJobSitsOutAShortLossOfTheStore) {
  Node& heir = add_node();
  run_until([&, until = loop.now() + 1100ms] { return loop.now() > until; });
  first->store_silence = 500ms;
  EXPECT_EQ(look_up(heir, id, 200ms).driver, "control-0");
}

TEST_F(TakeoverTest, AJobFailsAtItsSecondCrashAndTheJobsBesideItGoOn) {
  const std::string bystander = submit_census(*first).value().job.id;
  first->job_that_crashed = id;
  Node& second = add_watchful_node();
  run_until([&] { return second.runner.orders.size() == 2; });
  EXPECT_TRUE(first->runner.orders.empty());
  EXPECT_EQ(look_up(second, id).crashes, 1);

  second.job_that_crashed = id;
  Node& third = add_watchful_node();
  EXPECT_THAT(end_of(third, id).error.message, testing::HasSubstr("2 times, last control-1"));
  EXPECT_EQ(finish(third, bystander).state, JobState::done);
}

TEST_F(TakeoverTest, ACrashIsCountedOnceThoughItsAnswersAreLostAndItsNodeRestarts) {
  bool counted = false;
  first->control.context.surroundings.on_crash_counted = [&] { counted = true; };
  first->line.answers_to_lose = 5;
  first->job_that_crashed = id;
  run_until([&] { return counted; });
  last_crash = Crash{id, first->control.context.surroundings.life_id};
  const JobRecord ended = finish(add_node("control-0"), id);
  EXPECT_EQ(ended.state, JobState::done);
  EXPECT_EQ(ended.crashes, 1);
}

TEST_F(TakeoverTest, ACrashThatNobodyHeardOfIsCountedAtTheRestartThoughTheJobHasMovedOn) {
  first->line.cut = true;
  Node& heir = add_watchful_node();
  run_until([&] { return heir.runner.orders.contains(id); });
  heir.job_that_crashed = id;
  run_until([&] { return look_up(heir, id).crashes == 1; });

  last_crash = Crash{id, "unheard"};
  Node& restarted = add_node("control-0");
  EXPECT_THAT(end_of(restarted, id).error.message, testing::HasSubstr("2 times"));
  EXPECT_TRUE(restarted.runner.orders.empty());
}

TEST_F(TakeoverTest, ARestartedNodeDoesNotStartAJobThatEndedWhileItAnnouncedIt) {
  Node& other = add_node();
  first->line.cut = true;
  settings.node_name = "control-0";
  Node& restarted = *nodes.emplace_back(std::make_unique<Node>(*this, settings));
  // This is asked at each poll. The first poll chooses the job, and the second would start it.
  bool has_polled = false;
  restarted.control.context.surroundings.job_that_crashed = [&] {
    if (!std::exchange(has_polled, true)) restarted.line.polls_cut = true;
    return std::nullopt;
  };
  run_until([&] { return has_polled; });
  ASSERT_TRUE(await<JobStatus>([&](auto reply) { other.control.jobs.cancel(admin, id, reply); }));
  restarted.line.polls_cut = false;
  run_until([&] { return restarted.control.context.live().pending.empty(); });
  EXPECT_EQ(restarted.runner.starts, 0);
}

TEST_F(TakeoverTest, DriversThatOnlyFallSilentAreNotHeldAgainstAJob) {
  Node* driver = first;
  for (int lost = 0; lost < 4; ++lost) {
    driver->line.cut = true;
    driver = &add_watchful_node();
    run_until([&] { return driver->runner.orders.contains(id); });
  }
  EXPECT_EQ(finish(*driver, id).state, JobState::done);
}

TEST_F(TakeoverTest, AfterTwoDeathsJobsRunAloneAndOnlyOneThatExhaustsMemoryFails) {
  const std::string other = submit_census(*first).value().job.id;
  kill_and_restart(2, 2 * settings.memory.control_bytes());
  kill_and_restart(2, 2 * settings.memory.control_bytes());
  run_until([&] { return !first->runner.orders.empty(); });
  const std::string culprit = first->runner.orders.begin()->first;
  kill_and_restart(1, 2 * settings.memory.control_bytes());
  EXPECT_THAT(end_of(*first, culprit).error.message, testing::HasSubstr("3 control nodes died"));
  EXPECT_EQ(finish(*first, culprit == id ? other : id).state, JobState::done);
}

TEST_F(TakeoverTest, OtherNodesTakeTheQueueOfOneThatRunsASuspectAlone) {
  for (int death = 0; death < 3; ++death) kill_and_restart(1);
  // While the suspect pauses, its node may still start other jobs itself.
  run_until([&] { return first->runner.orders.contains(id); });
  const std::string waiting = submit_census(*first).value().job.id;
  EXPECT_EQ(finish(add_node(), waiting).state, JobState::done);
  EXPECT_EQ(finish(*first, id).state, JobState::done);
}

TEST_F(TakeoverTest, ADriverThatHangsInAStepGivesUpItsJobAndTheNextHasMoreTime) {
  first->runner.step_time = 20s;
  Node& heir = add_watchful_node();
  heir.runner.step_time = 20s;
  run_until([&] { return heir.runner.orders.contains(id); });
  const Instant taken = loop.now();
  add_watchful_node();
  run_until([&] { return loop.now() - taken > 700ms; });
  EXPECT_EQ(finish(heir, id).takeovers, 1);
}

TEST_F(TakeoverTest, ACancelledJobStaysFailedThoughItsDriverFinishes) {
  Node& other = add_node();
  first->line.polls_cut = true;
  // A poll that is already under way might still see the cancel.
  run_until([&] { return first->line.has_refused_a_poll.load(); });
  ASSERT_TRUE(await<JobStatus>([&](auto reply) { other.control.jobs.cancel(admin, id, reply); }));
  first->line.answers_to_lose = 1;
  compute(*first, id);
  run_until([&] { return first->line.answers_to_lose == 0; });
  EXPECT_TRUE(look_up(other, id).cancelled);
}

TEST_F(TakeoverTest, AJobIsNotDoneUntilItsResultIsInTheStore) {
  const std::filesystem::path away = store_folder.path().string() + "-away";
  std::filesystem::rename(store_folder.path(), away);
  compute(*first, id);
  const auto status = [&] {
    return first->control.scheduler.status_of(first->control.context.live().pending.at(id));
  };
  run_until([&] { return !status().activity.waiting_for.empty(); });
  EXPECT_EQ(look_up(*first, id).state, JobState::pending);

  std::filesystem::rename(away, store_folder.path());
  EXPECT_EQ(end_of(*first, id).state, JobState::done);
}

TEST_F(TakeoverTest, ANodeWithoutTheLedgerRefusesToAnswerAndReleasesItsLongPolls) {
  first->line.cut = true;
  const auto waited =
      await<JobStatus>([&](auto reply) { first->control.jobs.wait(admin, id, 1h, reply); });
  EXPECT_EQ(waited.error().problem, Problem::unavailable);
  EXPECT_THAT(identify(*first, "secret").error().message, testing::HasSubstr("The line is cut."));

  first->line.cut = false;
  run_until([&] { return identify(*first, "secret").has_value(); });
  EXPECT_EQ(finish(*first, id).state, JobState::done);
}

TEST_F(ControlTest, ANodeThatMissedTooMuchForOneAnswerCatchesUp) {
  Node& node = add_node();
  Transaction missed;
  for (size_t number = 0; number <= FaultyLine::most_entries; ++number) {
    missed.puts.push_back({keys::tokens + std::to_string(number), encode_record(TokenRecord())});
  }
  ASSERT_TRUE(etcd.transact(missed));
  run_until([&] { return node.control.context.live().tokens.size() > FaultyLine::most_entries; });
}

}  // namespace
}  // namespace patchcensus
