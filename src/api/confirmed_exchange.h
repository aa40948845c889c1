// An exchange that tells its client of a change, or that an object is missing, only on proof
// (control/proof/confirming.h). Otherwise it answers 503.
//
// This is done here, and not where each change is made, because a repeated request finds its change
// made already. It writes nothing, but its answer confirms the change all the same.
#pragma once

#include "api/exchange.h"
#include "control/proof/confirming.h"

namespace patchcensus {

class ConfirmedExchange final : public Exchange {
 public:
  // Make it before the change begins.
  ConfirmedExchange(SharedExchange inner, Context& context, std::string user, bool is_change)
      : inner_(std::move(inner)),
        context_(context),
        user_(std::move(user)),
        is_change_(is_change),
        generation_(context.proof().generation()) {}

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
  void respond_on_proof(const Response& response, const std::string& key,
                        decltype(&prove_missing) prove);

  const SharedExchange inner_;
  Context& context_;
  const std::string user_;
  const bool is_change_;
  const uint64_t generation_;
};

}  // namespace patchcensus
