#include "api/metered_exchange.h"

#include "api/responses.h"

namespace patchcensus {

Result<> MeteredExchange::reserve(uint64_t bytes) {
  const std::lock_guard lock(mutex_);
  const std::string& visitor = head().visitor;
  const uint64_t most_bytes =
      visitor.empty() ? memory_.most_per_user() : memory_.most_per_visitor();
  if (reserved_bytes_ + bytes > most_bytes) {
    return fail(Problem::bad_input,
                "This request needs {} MiB of a node's memory, and may have {}; ask for less.",
                (reserved_bytes_ + bytes) >> 20, most_bytes >> 20);
  }
  auto share = memory_.take(user_, bytes, visitor);
  if (!share) {
    return fail(Problem::overloaded,
                "Your requests would hold more than your share of this node's memory; let your "
                "other uploads, downloads and waits end, then try again.");
  }
  reserved_bytes_ += bytes;
  shares_->push_back(std::move(share));
  return {};
}

Result<> MeteredExchange::reserve_in_all(uint64_t bytes) {
  std::unique_lock lock(mutex_);
  const uint64_t held_bytes = reserved_bytes_;
  lock.unlock();
  return base_bytes + bytes > held_bytes ? reserve(base_bytes + bytes - held_bytes) : Result<>();
}

void MeteredExchange::count_sent(uint64_t bytes) {
  if (usage_ && bytes > 0) usage_->count(user_, {.sent_bytes = bytes});
}

void MeteredExchange::hold_turn(Throttle::Turn turn) {
  const std::lock_guard lock(mutex_);
  turn_.swap(turn);
}

void MeteredExchange::read_body(uint64_t most_bytes, std::function<void(std::string)> then) {
  end_turn();
  inner_->read_body(most_bytes, std::move(then));
}

void MeteredExchange::respond(Response response) {
  end_turn();
  std::unique_lock lock(mutex_);
  const uint64_t covered_bytes = std::max(base_bytes, reserved_bytes_);
  lock.unlock();
  if (head().method == "GET" && response.body.size() > covered_bytes) {
    const auto reserved = reserve(response.body.size() - covered_bytes);
    if (!reserved) response = problem_response(reserved.error());
  }
  response.held_until_sent = shares_;
  count_sent(response.body.size());
  inner_->respond(std::move(response));
}

void MeteredExchange::begin_stream(Response response, std::function<void()> then) {
  end_turn();
  response.held_until_sent = shares_;
  count_sent(response.body.size());
  inner_->begin_stream(std::move(response), std::move(then));
}

void MeteredExchange::send_chunk(std::string bytes, std::function<void()> then) {
  count_sent(bytes.size());
  inner_->send_chunk(std::move(bytes), std::move(then));
}

}  // namespace patchcensus
