// An exchange for a request that changes something. It tells the client of a success only on proof
// (control/proof/proof.h), and otherwise answers 503.
//
// This is done here, and not where each change is made, because a repeated request finds its change
// made already. It writes nothing, but its answer confirms the change all the same.
#pragma once

#include "api/exchange.h"
#include "control/context.h"

namespace patchcensus {

class ConfirmedExchange final : public Exchange {
 public:
  // Make it before the change begins.
  ConfirmedExchange(SharedExchange inner, Context& context)
      : inner_(std::move(inner)), context_(context), generation_(context.proof().generation()) {}

  void respond(Response response) override;

  [[nodiscard]] const RequestHead& head() const override { return inner_->head(); }
  [[nodiscard]] bool is_closed() const override { return inner_->is_closed(); }
  void when_gone(std::function<void()> then) override { inner_->when_gone(std::move(then)); }
  void count_for(const std::string& user) override { inner_->count_for(user); }
  void read_body(uint64_t most_bytes, std::function<void(std::string)> then) override {
    inner_->read_body(most_bytes, std::move(then));
  }
  void begin_stream(Response response, std::function<void()> then) override;
  void send_chunk(std::string bytes, std::function<void()> then) override {
    inner_->send_chunk(std::move(bytes), std::move(then));
  }
  void end_stream() override { inner_->end_stream(); }

 private:
  const SharedExchange inner_;
  Context& context_;
  const uint64_t generation_;
};

}  // namespace patchcensus
