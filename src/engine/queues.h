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

// Keeps one pull request standing at the server for each wish for a task.
//
// Requests expire and are made again, so one that the server drops without a word is not lost for
// ever. That may, rarely, bring a task too many, and it is handed back.
//
// For each renewal the server goes through all of a queue's requests. So the more workers there
// are, the longer a request lasts; one that is lost then matters less too
// (journal/direct-dispatch.md).
class Pulls {
 public:
  // Refusals come to subjects that begin with `inbox`.
  Pulls(NatsConnection& connection, uint32_t format_version, std::string inbox, Duration expiry)
      : connection_(connection),
        format_version_(format_version),
        inbox_(std::move(inbox)),
        least_expiry_(expiry) {}

  void wish(Queue queue, Instant now);

  // The server cannot be told, so a task that still comes is handed back.
  void forget_wishes(Queue queue) { ask_again_at_.erase(queue); }

  // Whether the task answers a wish.
  [[nodiscard]] bool take_task(Queue queue, std::string_view reply);
  void take_refusal(const Incoming& refusal, Instant now);

  // Asks, if that is due, how many workers pull. The answer comes to `reply`.
  void count_workers(const std::string& reply, Instant now);
  void take_count(std::string_view answer);

  // Sends what is due, and returns when to be called again.
  Instant advance(Instant now);

 private:
  [[nodiscard]] Instant request(Queue queue, Instant now);
  [[nodiscard]] Duration expiry() const;

  NatsConnection& connection_;
  const uint32_t format_version_;
  const std::string inbox_;
  const Duration least_expiry_;
  uint64_t workers_ = 0;  // As far as they pull the open queue.
  Instant count_again_at_;
  std::map<Queue, std::deque<Instant>> ask_again_at_;  // One for each wish, oldest request first.
};

}  // namespace patchcensus
