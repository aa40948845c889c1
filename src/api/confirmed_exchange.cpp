#include "api/confirmed_exchange.h"

#include "api/responses.h"
#include "base/check.h"
#include "store/promised.h"

namespace patchcensus {

void ConfirmedExchange::respond(Response response) {
  if (!response.missing_key.empty())
    return respond_on_proof(response, response.missing_key, prove_missing);
  const std::string unreadable = response.status == 500 ? unreadable_object_in(response.body) : "";
  if (!unreadable.empty()) return respond_on_proof(response, unreadable, prove_unreadable);

  // A client that repeats a DELETE takes 404 for its success.
  const bool confirms =
      response.status < 300 || (response.status == 404 && head().method == "DELETE");
  if (!is_change_ || !confirms) return inner_->respond(std::move(response));

  const auto held = std::make_shared<Response>(std::move(response));
  const auto answer = [inner = inner_, &context = context_, generation = generation_,
                       held](const Result<>& proven) {
    if (proven && context.proof().generation() == generation)
      return inner->respond(std::move(*held));
    if (held->if_unconfirmed) held->if_unconfirmed();
    inner->respond(problem_response(
        503, fmt::format("The change is not confirmed, and may or may not take effect; send it "
                         "again, with the same Idempotency-Key if it had one. {}",
                         proven ? "The ledger was restored meanwhile." : proven.error().message)));
  };
  context_.loop.after({},
                      [&context = context_, answer, written = Objects{user_, held->stored_keys}] {
                        prove_for_a_client(context, answer, written);
                      });
}

void ConfirmedExchange::respond_on_proof(const Response& response, const std::string& key,
                                         decltype(&prove_missing) prove) {
  context_.loop.after({},
                      [&context = context_, inner = inner_, user = user_, response, key, prove] {
                        prove(context, {user, {key}}, [=](const Result<>& proven) {
                          inner->respond(proven ? response : problem_response(proven.error()));
                        });
                      });
}

void ConfirmedExchange::begin_stream(Response response, std::function<void()> then) {
  CHECK(!is_change_,
        "the answer to a change cannot be a stream, since it would not wait for proof");
  inner_->begin_stream(std::move(response), std::move(then));
}

}  // namespace patchcensus
