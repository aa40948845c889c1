// An exchange that charges its user for what it holds: memory, and a turn on the loop's thread.
//
// Memory is reserved before it is spent, and is given back once the client has taken the answer or
// has gone. The turn ends when the request is answered, or waits for its body.
#pragma once

#include <mutex>
#include <vector>

#include "api/exchange.h"
#include "api/quota.h"
#include "api/throttle.h"
#include "control/usage.h"

namespace patchcensus {

class MeteredExchange final : public Exchange {
 public:
  // What every request reserves: for its head, its socket's buffers and a short answer. This also
  // limits how many requests a user can have open.
  static constexpr uint64_t base_bytes = uint64_t{256} << 10;

  MeteredExchange(SharedExchange inner, Quota& memory, std::string user, Usage* usage = nullptr)
      : inner_(std::move(inner)), memory_(memory), user_(std::move(user)), usage_(usage) {}

  // Fails with Problem::overloaded, or with Problem::bad_input if it could never succeed.
  [[nodiscard]] Result<> reserve(uint64_t bytes);

  // Reserves what is still lacking for the request to hold `bytes` besides its base.
  [[nodiscard]] Result<> reserve_in_all(uint64_t bytes);

  void hold_turn(Throttle::Turn turn);
  void end_turn() { hold_turn(nullptr); }

  // The route reserves the memory for the body first; see Call::read_body.
  void read_body(uint64_t most_bytes, std::function<void(std::string)> then) override;

  // If a GET's answer is longer than what is reserved, and there is no room for the difference, the
  // client gets a 429 instead. Other methods have changed something, so their answers must arrive.
  void respond(Response response) override;

  void begin_stream(Response response, std::function<void()> then) override;
  void send_chunk(std::string bytes, std::function<void()> then) override;
  void end_stream() override { inner_->end_stream(); }
  void count_for(const std::string& user) override { inner_->count_for(user); }
  [[nodiscard]] const RequestHead& head() const override { return inner_->head(); }
  [[nodiscard]] bool is_closed() const override { return inner_->is_closed(); }
  void when_gone(std::function<void()> then) override { inner_->when_gone(std::move(then)); }

 private:
  using Shares = std::vector<std::shared_ptr<void>>;

  void count_sent(uint64_t bytes);

  const SharedExchange inner_;
  Quota& memory_;
  const std::string user_;
  Usage* const usage_;

  std::mutex mutex_;
  uint64_t reserved_bytes_ = 0;
  const std::shared_ptr<Shares> shares_ = std::make_shared<Shares>();
  Throttle::Turn turn_;
};

}  // namespace patchcensus
