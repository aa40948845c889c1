// KeyValue over the members of an etcd cluster.
//
// Calls go to our own member until it fails, and then for a while to the next that is alive:
// another node's death should not take our way into the ledger with it. A write whose outcome is
// unknown is never sent again: a second try could find its conditions spoilt by the first, and
// report that nothing was written.
//
// No answer rests on one member's word. See cross_check.h.
#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <vector>

#include "ledger/cross_check.h"
#include "ledger/etcd_gateway.h"
#include "ledger/key_value.h"

namespace patchcensus {

class Etcd final : public KeyValue {
 public:
  // The limits of how long to wait for an answer.
  static constexpr std::chrono::milliseconds shortest_timeout{400};
  static constexpr std::chrono::milliseconds longest_timeout{4'000};

  // `on_revision` learns each answer's revision early, while the answer is still being confirmed.
  Etcd(std::vector<EtcdGateway> members, size_t first_choice,
       std::function<void(Revision)> on_revision = nullptr,
       std::chrono::milliseconds least_timeout = shortest_timeout)
      : members_(std::move(members)),
        first_choice_(first_choice),
        on_revision_(std::move(on_revision)),
        choice_(first_choice),
        read_patience_(least_timeout),
        write_patience_(least_timeout) {}

  [[nodiscard]] Result<Answer> transact(const Transaction& transaction) override;

  // See node/slow_members.h.
  void set_slow(size_t member, bool is_slow);

  // Whether any member has given a damaged or disputed answer since the last call.
  [[nodiscard]] bool take_damage_seen() { return damage_seen_.exchange(false); }

 private:
  // How long to wait for an answer. A request that a dying leader swallowed is never answered, so
  // this starts short. It grows while calls time out, so that a slow disk still gets work done.
  class Patience {
   public:
    explicit Patience(std::chrono::milliseconds least) : least_(least), timeout_(least) {}

    [[nodiscard]] std::chrono::milliseconds get() const { return timeout_; }
    void learn(std::chrono::milliseconds took, bool answered);

   private:
    std::chrono::milliseconds least_;
    std::atomic<std::chrono::milliseconds> timeout_;
  };

  [[nodiscard]] size_t first_alive_from(size_t member) const;
  Result<Answer> ask(size_t member, const Transaction& transaction);

  std::vector<EtcdGateway> members_;
  size_t first_choice_;
  std::function<void(Revision)> on_revision_;
  std::atomic<size_t> choice_;
  std::atomic<std::chrono::steady_clock::time_point> return_at_;
  Patience read_patience_;
  Patience write_patience_;
  CrossCheck cross_check_{members_};
  std::atomic<bool> damage_seen_ = false;
};

}  // namespace patchcensus
