// What is said on one connection to a lane, from its set-up to its end. Nothing outlives it.
//
//     to.ADDRESS        a message, or with a reply subject one chunk of it
//     task.FORMAT.QUEUE a task
//     in.SESSION.KIND   answers to this connection alone
#pragma once

#include <string>
#include <vector>

#include "engine/chunks.h"
#include "engine/nats_connection.h"
#include "engine/queues.h"

namespace patchcensus {

// From the loop's thread to a lane's.
struct LaneCommand {
  enum class Kind { send, enqueue, pull, stop_pulling, accept };
  Kind kind = Kind::send;
  Queue queue = 0;
  std::string target;  // An address or a receipt.
  std::string bytes;
};

// From a lane's thread to the loop's.
struct LaneEvent {
  enum class Kind { up, down, message, task };
  Kind kind = Kind::up;
  std::string bytes;
  Delivery delivery;
};

class Session {
 public:
  // What a connection must subscribe to. `name` is one that no other session ever has. It is two
  // words with a dot between, and successive sessions of one lane share the first.
  [[nodiscard]] static std::vector<std::string> subjects(const NatsSettings& settings,
                                                         const std::string& name);

  Session(NatsConnection& connection, const NatsSettings& settings, Lane lane,
          const std::string& name, Duration pull_expiry);

  void obey(LaneCommand&& command, Instant now);
  void take(const Incoming& incoming, Instant now, std::vector<LaneEvent>& events);

  // Sends what is due, and returns when to be called again.
  Instant advance(Instant now);

  // Makes the server say something, ahead of all that waits to be written.
  void ping();

  [[nodiscard]] bool is_echo(const Incoming& incoming) const;

  // Whether the server has all that was sent. Call it, after the last command, until it is so.
  [[nodiscard]] bool finish();

 private:
  void take_answer(const Incoming& answer, Instant now, std::vector<LaneEvent>& events);

  NatsConnection& connection_;
  const uint32_t format_version_;
  const std::string inbox_;
  const std::string unpulled_subject_;
  QueueSetup setup_;
  std::optional<QueueWatch> watch_;  // On a lane of our own.
  Pulls pulls_;
  ChunkSender sender_;
  ChunkReceiver receiver_;
  bool said_farewell_ = false;
  bool heard_farewell_ = false;
};

}  // namespace patchcensus
