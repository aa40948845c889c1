// The thread that keeps one lane connected, and carries commands to it and events from it.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <random>
#include <string>
#include <thread>
#include <vector>

#include "engine/lag.h"
#include "engine/nats_connection.h"
#include "engine/session.h"

namespace patchcensus {

class LaneThread {
 public:
  // Called on the lane's thread. `session` counts the lane's connections, from 1. Once the
  // events are dealt with, `bytes` must be passed to on_handled.
  using Report =
      std::function<void(uint64_t session, std::vector<LaneEvent> events, uint64_t bytes)>;

  LaneThread(const NatsSettings& settings, Lane lane, std::unique_ptr<NatsDialer> dialer);
  LaneThread(const LaneThread&) = delete;
  LaneThread& operator=(const LaneThread&) = delete;
  ~LaneThread();

  void start(Report report);

  // While too much that it has reported is not handled yet, the thread reads nothing more.
  void on_handled(uint64_t bytes);

  // Dropped if that session has ended.
  void submit(uint64_t session, LaneCommand command);

  [[nodiscard]] bool connected();

  // Grows whenever the server is heard, and with each new connection.
  [[nodiscard]] uint64_t signs_of_life() const { return signs_of_life_; }

  [[nodiscard]] Duration lag() const { return lag_meter_.lag(); }

  // What we have published, and no echo has yet shown to be through the server.
  [[nodiscard]] uint64_t unechoed_bytes() const { return unechoed_bytes_; }

  // Breaks the connection, wherever the thread is stuck, unless the count has grown past this.
  void cut(uint64_t signs_of_life);

  // The thread sends what is left and ends. Destruction waits for that until `deadline`.
  void ask_to_stop(Instant deadline);

 private:
  void run();
  [[nodiscard]] Result<> connect_and_serve();
  [[nodiscard]] Result<> serve(NatsConnection& connection, Session& session);
  [[nodiscard]] bool obey_commands(Session& session, Instant now);
  [[nodiscard]] Result<> listen(NatsConnection& connection, Session& session);
  void on_echo(Instant now);
  [[nodiscard]] bool wait(int socket, bool to_read, bool to_write, Instant until);
  void set_socket(int socket);

  const NatsSettings& settings_;
  const std::string url_;
  const std::unique_ptr<NatsDialer> dialer_;
  const int wake_descriptor_;
  std::atomic<uint64_t> signs_of_life_ = 0;
  std::atomic<uint64_t> unechoed_bytes_ = 0;
  std::atomic<uint64_t> unhandled_bytes_ = 0;
  std::atomic<bool> stopping_ = false;
  Instant stop_deadline_;
  LagMeter lag_meter_;

  std::mutex mutex_;  // For the next five.
  std::condition_variable disconnected_;
  uint64_t session_ = 0;
  int socket_ = -1;
  bool was_cut_ = false;
  std::vector<LaneCommand> commands_;

  // The thread's own.
  Report report_;
  std::mt19937_64 random_;
  bool up_ = false;
  std::deque<uint64_t> bytes_before_pings_;  // For each ping that is on its way.
  uint64_t echoed_bytes_ = 0;
  std::thread thread_;
};

}  // namespace patchcensus
