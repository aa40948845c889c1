// A sandbox with its channel, held to the terms of each call (sandbox.h).
#pragma once

#include "base/memory_meter.h"
#include "base/pulse.h"
#include "sandbox/channel.h"
#include "sandbox/memory_turn.h"
#include "sandbox/sandbox.h"
#include "sandbox/sandbox_process.h"

namespace patchcensus {

// For one thread at a time.
class WatchedSandbox {
 public:
  // Why a call got no reply. The sandbox has then ended.
  enum class Fault : uint8_t { lost, crashed, out_of_time, out_of_memory, no_room, called_off };
  using Reply = tl::expected<Result<std::string>, Fault>;

  [[nodiscard]] static Result<std::unique_ptr<WatchedSandbox>> start();

  WatchedSandbox(std::unique_ptr<SandboxProcess> process, int descriptor);
  ~WatchedSandbox();

  [[nodiscard]] Reply call(const SandboxTerms& terms, std::string_view request,
                           uint64_t most_reply_bytes, MemoryTurn& turn);

  // Whether it has said that it is confined and ready.
  [[nodiscard]] bool is_ready() const { return is_ready_; }
  [[nodiscard]] bool has_low_priority() const { return has_low_priority_; }
  [[nodiscard]] bool has_been_large() const { return has_been_large_; }

  // Until its next call it does not count with the node's tasks. Returns the bytes that it holds.
  uint64_t rest();

  // After Fault::no_room: whether the node could now hold what it held then.
  [[nodiscard]] bool would_have_room() const;

  // The private memory of all that this process has.
  [[nodiscard]] static uint64_t bytes_of_all();

 private:
  // Of the present call.
  struct Allowance {
    Duration time_left{};
    Duration time_to_earn{};
    uint64_t memory_bytes = 0;
    const SandboxTerms* terms = nullptr;
    MemoryTurn* turn = nullptr;
    Duration silence{};
    Duration called_off_for{};
  };

  // What the node does for the sandbox, such as reading a file, as a StandIn sees it.
  struct Errand {
    const Pulse* pulse = nullptr;
    uint64_t signs_seen = 0;
    Duration silence{};
    Duration called_off_for{};
  };

  [[nodiscard]] Reply greet(const SandboxTerms& terms);
  [[nodiscard]] Reply exchange(std::string_view request, uint64_t most_reply_bytes);
  [[nodiscard]] Reply await_reply(uint64_t most_reply_bytes);
  [[nodiscard]] tl::unexpected<Fault> end();
  [[nodiscard]] Result<std::string> answer_to(std::string_view request);
  [[nodiscard]] Result<std::string> grant_memory(std::string_view request);
  void limit_memory(uint64_t bytes);
  void look_during(Errand& errand);

  [[nodiscard]] bool may_go_on();
  void look();
  void charge(Duration processor_time);
  void hold(uint64_t bytes);
  [[nodiscard]] bool must_make_room() const;

  std::unique_ptr<SandboxProcess> process_;
  Channel channel_;
  RequestHandler handler_;
  bool is_ready_ = false;
  bool has_low_priority_ = false;
  bool has_been_large_ = false;
  Allowance allowance_;
  std::optional<Fault> fault_;
  Instant last_look_;
  Duration time_charged_{};
  uint64_t held_bytes_ = 0;
  uint64_t resting_bytes_ = 0;  // Those of them that `part_` leaves out.
  uint64_t bytes_at_its_end_ = 0;
  MemoryMeter::Part part_;
};

}  // namespace patchcensus
