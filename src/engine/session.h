// What is said on one connection to a lane, from its set-up to its end. Nothing outlives it.
//
//     to.ADDRESS        a message, or with a reply subject one chunk of it
//     in.SESSION.KIND   answers to this connection alone
#pragma once

#include <string>
#include <vector>

#include "engine/chunks.h"
#include "engine/nats_connection.h"

namespace patchcensus {

// From the loop's thread to a lane's.
struct LaneCommand {
  std::string address;
  std::string bytes;
};

// From a lane's thread to the loop's.
struct LaneEvent {
  enum class Kind { up, down, message };
  Kind kind = Kind::up;
  std::string bytes;
};

class Session {
 public:
  // What a connection must subscribe to. `name` is one that no other session ever has.
  [[nodiscard]] static std::vector<std::string> subjects(const NatsSettings& settings,
                                                         const std::string& name);

  Session(NatsConnection& connection, const NatsSettings& settings, const std::string& name);

  void obey(LaneCommand&& command, Instant now);
  void take(const Incoming& incoming, Instant now, std::vector<LaneEvent>& events);

  // Sends what is due. Call it at least as often as ping.
  void advance(Instant now);

  // Makes the server say something, ahead of all that waits to be written.
  void ping();

  [[nodiscard]] bool is_echo(const Incoming& incoming) const;

  // Whether the server has all that was sent. Call it, after the last command, until it is so.
  [[nodiscard]] bool finish();

 private:
  void take_answer(const Incoming& answer, Instant now);

  NatsConnection& connection_;
  const std::string inbox_;
  ChunkSender sender_;
  ChunkReceiver receiver_;
  bool is_up_ = false;
  bool said_farewell_ = false;
  bool heard_farewell_ = false;
};

}  // namespace patchcensus
