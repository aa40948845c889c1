// The task queues as JetStream knows them: each is a work-queue stream in memory with one pull
// consumer. (One stream with a filter for each queue is several times slower.) They last exactly as
// long as their server's process, so once a connection has seen them it need not look again.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "engine/nats_connection.h"

namespace patchcensus {

[[nodiscard]] std::string subject_of_queue(uint32_t format_version, Queue queue);
[[nodiscard]] std::optional<Queue> queue_of_subject(std::string_view subject);
[[nodiscard]] bool is_redelivery(std::string_view reply);

// Queues are made by requests to subjects that begin with this. It is a secret, because no
// permission keeps a worker from naming a subject as the one for its replies.
[[nodiscard]] std::string prefix_for_making_queues(const std::string& control_password);

// Where a control node names the queues that have tasks, and no request for them.
[[nodiscard]] std::string subject_for_unpulled_queues(uint32_t format_version);

// For each request that expires, the server goes through all of that queue's. With a minute, that
// took each server a core beside 1,000 idle workers (journal/direct-dispatch.md).
inline constexpr std::chrono::minutes typical_pull_expiry{20};

// Makes the queues, on a lane of our own, or else waits for them.
class QueueSetup {
 public:
  QueueSetup(NatsConnection& connection, const NatsSettings& settings, Lane lane, std::string inbox)
      : connection_(connection),
        settings_(settings),
        is_maker_(settings.own_lanes.contains(lane)),
        inbox_(std::move(inbox)) {}

  void take_answer(const Incoming& answer, Instant now);

  // Sends what is due, and returns when to be called again.
  Instant advance(Instant now);

  [[nodiscard]] bool done() const { return done_; }

 private:
  void make_queues();
  void ask(std::string subject, std::string request);

  NatsConnection& connection_;
  const NatsSettings& settings_;
  const bool is_maker_;
  const std::string inbox_;  // With the round's number, the subject for answers.
  uint32_t round_ = 0;
  uint32_t unanswered_ = 0;
  bool refused_ = false;
  bool done_ = false;
  Instant next_round_at_;
};

// Finds the queues of a lane whose tasks nobody asks for, and tells the workers. They are usually
// just busy. While no queue holds a task, a look costs one question. A control node also watches
// the others' lanes, less often, since a server may outlive its node.
class QueueWatch {
 public:
  QueueWatch(NatsConnection& connection, const NatsSettings& settings, Lane lane, std::string inbox)
      : connection_(connection),
        settings_(settings),
        is_own_lane_(settings.own_lanes.contains(lane)),
        inbox_(std::move(inbox)) {}

  void take_answer(const Incoming& answer);

  // Sends what is due, and returns when to be called again.
  Instant advance(Instant now);

 private:
  NatsConnection& connection_;
  const NatsSettings& settings_;
  const bool is_own_lane_;
  const std::string inbox_;
  Instant next_look_at_;
  uint32_t unanswered_ = 0;
  std::vector<Queue> unpulled_;
};

// Keeps one pull request standing at the server for each wish for a task.
//
// The server may drop a request without a word. So it is made again when it should have expired,
// or as soon as QueueWatch misses it. That may, rarely, bring a task too many, which is handed
// back.
class Pulls {
 public:
  // Refusals come to subjects that begin with `inbox`.
  Pulls(NatsConnection& connection, uint32_t format_version, std::string inbox, Duration expiry)
      : connection_(connection),
        format_version_(format_version),
        inbox_(std::move(inbox)),
        expiry_(expiry) {}

  void wish(Queue queue, Instant now);

  // The server cannot be told, so a task that still comes is handed back.
  void forget_wishes(Queue queue) { ask_again_at_.erase(queue); }

  // Whether the task answers a wish.
  [[nodiscard]] bool take_task(Queue queue, std::string_view reply);
  void take_refusal(const Incoming& refusal, Instant now);
  void take_unpulled_queues(std::string_view list, Instant now);

  // Sends what is due, and returns when to be called again.
  Instant advance(Instant now);

 private:
  [[nodiscard]] Instant request(Queue queue, Instant now);

  NatsConnection& connection_;
  const uint32_t format_version_;
  const std::string inbox_;
  const Duration expiry_;
  std::map<Queue, std::deque<Instant>> ask_again_at_;  // One for each wish, oldest request first.
};

}  // namespace patchcensus
