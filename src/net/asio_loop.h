// The real Loop: the logic runs on the thread that calls run(), and offloaded work on a limited
// number of other threads, of which one user gets half at most.
#pragma once

#include <functional>
#include <memory>

#include "base/loop.h"

namespace boost::asio {
class io_context;
}

namespace patchcensus {

class AsioLoop final : public Loop {
 public:
  // For `idle_limit`, see offload_pool.h.
  explicit AsioLoop(int offload_threads, std::optional<Duration> idle_limit = {});
  ~AsioLoop() override;

  [[nodiscard]] Instant now() const override;
  void after(Duration delay, std::function<void()> then) override;
  void offload(std::function<void()> work, std::function<void()> then) override;
  void offload_as(const std::string& user, std::function<void()> work,
                  std::function<void()> then) override;
  void count_lost_thread(const std::string& user, int change) override;

  // On the logic's thread.
  [[nodiscard]] int lost_threads() const;

  // The same for a thread that does not hang, but only waits.
  void count_waiting_thread(const std::string& user, int change);

  // Returns only after stop(), and may then be called again.
  void run();

  // May be called from any thread.
  void stop();

  // Drops the offloaded work that has not begun, and waits for the rest. No more runs afterwards.
  // Call it after run(), before destroying what that work uses.
  void join_offloads();

  // In place of that, for a process that is about to end without unwinding.
  void abandon_offloads();

  // Calls `then` on the logic's thread at each SIGTERM or SIGINT, which no longer end the process.
  void on_stop_signal(std::function<void()> then);

  // For sockets whose handlers are to run on the logic's thread.
  [[nodiscard]] boost::asio::io_context& io_context();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace patchcensus
