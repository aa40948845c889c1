#include "store/s3/calls.h"

#include <algorithm>
#include <random>
#include <thread>

#include "base/hang_watch.h"
#include "base/memory_ceiling.h"
#include "base/memory_meter.h"
#include "base/trace.h"
#include "store/s3_store.h"
#include "store/s3_xml.h"
#include "store/store_reads.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

// Few attempts are made here. The caller tries again too, and can meanwhile tell the user what it
// is waiting for.
constexpr int most_attempts = 4;
constexpr auto no_new_attempt_after = 5s;

// Two failures that took this long mean a broken network, and the caller should hear of it soon.
constexpr auto no_third_attempt_after = 1s;
constexpr auto connect_timeout = 1200ms;  // TCP repeats a lost first packet after a second.
constexpr auto first_pause = 20ms;
constexpr auto stall_timeout = 10s;
constexpr auto request_timeout = 10min;

// The first repeat takes an idle connection. If that is silent too, the others may all be dead.
constexpr int most_repeats_of_a_read = 2;
constexpr Duration look_at_reads_every = 250ms;
constexpr uint64_t likely_bytes_of_an_object = 1 << 20;

Instant steady_now() {
  return std::chrono::time_point_cast<Duration>(Instant::clock::now());
}

}  // namespace

// The reads of one caller, who does all but the sending and receiving on its own thread.
class BucketCalls::Batch {
 public:
  Batch(BucketCalls& calls, std::span<const Read> reads)
      : calls_(calls), group_(calls.pool_), errands_(reads.size()), open_(reads.size()) {
    const size_t paced = std::ranges::count(reads, true, &Read::is_paced);
    const auto turn = paced > 0 ? calls.policy_.reserve(paced, start_) : start_;
    for (size_t i = 0; i < reads.size(); ++i) {
      errands_[i] = {.read = &reads[i], .due = reads[i].is_paced ? turn.value_or(start_) : start_};
      if (reads[i].is_paced && !turn) end(errands_[i], too_busy());
    }
  }

  std::vector<Result<std::string>> run() {
    while (open_ > 0) {
      const Instant now = steady_now();
      Instant next = now + look_at_reads_every;
      for (Errand& errand : errands_) {
        if (!errand.outcome && errand.due <= now) look_at(errand, now);
        if (!errand.outcome) next = std::min(next, errand.due);
      }
      if (open_ == 0) break;
      for (const auto& transfer : group_.wait_until(next)) on_end(transfer);
    }
    std::vector<Result<std::string>> outcomes;
    outcomes.reserve(errands_.size());
    for (Errand& errand : errands_) outcomes.push_back(std::move(errand.outcome).value());
    return outcomes;
  }

 private:
  struct Copy {
    std::shared_ptr<HttpPool::Transfer> transfer;
    Bucket::Signing signing;
    uint64_t signs_seen = 0;
  };
  struct Errand {
    const Read* read = nullptr;
    Instant due;               // To be sent, or to be looked at.
    std::vector<Copy> copies;  // That are under way. None between attempts.
    int attempts = 0;
    int repeats = 0;
    bool was_late = false;
    Duration patience{};
    Instant alive;
    std::optional<Result<std::string>> outcome;
  };

  [[nodiscard]] tl::unexpected<Error> too_busy() const {
    return fail(Problem::unavailable, "The store {} asks this node for fewer reads; {}.",
                calls_.bucket_.url(), advice_if_busy);
  }

  void end(Errand& errand, Result<std::string> outcome) {
    for (const Copy& copy : std::exchange(errand.copies, {})) group_.call_off(copy.transfer);
    errand.outcome = std::move(outcome);
    --open_;
  }

  void send(Errand& errand) {
    auto signing = calls_.bucket_.signing();
    if (!signing) return end(errand, fail(signing.error()));
    const auto transfer = std::make_shared<HttpPool::Transfer>();
    transfer->request = calls_.bucket_.signed_request(errand.read->request, *signing);
    const Tracing* const tracing = Tracing::of_this_thread();
    if (tracing != nullptr && !tracing->traceparent().empty())
      transfer->request.headers.push_back("traceparent: " + tracing->traceparent());
    if (errand.attempts + errand.repeats > 1) ++store_reads_of_thread().repeats;
    const uint64_t size_bytes = errand.read->size_bytes;
    transfer->likely_bytes = size_bytes == UINT64_MAX ? likely_bytes_of_an_object : size_bytes;
    transfer->needs_new_connection = errand.repeats == most_repeats_of_a_read;
    transfer->label = &errand - errands_.data();
    errand.copies.push_back({transfer, std::move(*signing)});
    group_.begin(transfer);
  }

  // On a narrow line copies slow each other down, so one that leads and advances goes on alone.
  void look_for_life(Errand& errand, Instant now) {
    std::optional<Copy> leader;
    for (uint64_t most_signs = 0; Copy & copy : errand.copies) {
      const uint64_t signs = copy.transfer->pulse.signs();
      const bool has_advanced = std::exchange(copy.signs_seen, signs) != signs;
      if (has_advanced) errand.alive = now;
      if (signs <= most_signs) continue;
      most_signs = signs;
      leader = has_advanced ? std::optional(copy) : std::nullopt;
    }
    if (errand.alive == now) show_life();
    if (!leader) return;
    for (const Copy& copy : std::exchange(errand.copies, {*leader})) {
      if (copy.transfer != leader->transfer) group_.call_off(copy.transfer);
    }
  }

  void look_at(Errand& errand, Instant now) {
    if (errand.copies.empty()) {
      if (errand.attempts++ == 0)
        errand.patience = calls_.policy_.patience_for(errand.read->size_bytes);
      errand.alive = now;
      errand.due = now + errand.patience;
      return send(errand);
    }
    errand.due = now + errand.patience;
    look_for_life(errand, now);
    if (now - errand.alive >= hang_limit) {
      return end(errand,
                 fail(Problem::unavailable,
                      "A call to the store seems to hang on this node; check its way to {}.",
                      calls_.bucket_.url()));
    }
    const auto began = errand.copies.back().transfer->began.load();
    if (errand.alive == now || began > now || errand.repeats == most_repeats_of_a_read) return;
    if (now - began < errand.patience) {
      errand.due = std::chrono::ceil<Duration>(began) + errand.patience;
      return;
    }
    // If the budget is spent it asks again later, by when the reads that were only a little late
    // have ended.
    const Duration lesson = std::exchange(errand.was_late, true) ? Duration{} : errand.patience;
    if (!calls_.policy_.may_repeat(errand.read->size_bytes, lesson)) return;
    ++errand.repeats;
    errand.patience *= 2;
    errand.due = now + errand.patience;
    send(errand);
  }

  void on_end(const std::shared_ptr<HttpPool::Transfer>& transfer) {
    Errand& errand = errands_[transfer->label];
    const auto copy = std::ranges::find(errand.copies, transfer, &Copy::transfer);
    if (copy == errand.copies.end()) return;
    HttpRequest request = errand.read->request;
    // If a refusal teaches us the region or costs us our keys, this thread sends it once more.
    request.timeout = duration_cast<std::chrono::milliseconds>(hang_limit);
    const bool is_answered = transfer->outcome.has_value();
    auto body = calls_.body_of(
        request, calls_.bucket_.conclude(request, copy->signing, std::move(transfer->outcome)));
    errand.copies.erase(copy);
    const Instant now = steady_now();
    const bool is_busy = !body && says_bucket_is_busy(body.error());
    if (is_answered && errand.read->is_paced) calls_.policy_.on_reply(is_busy, now);
    const bool has_failed = !body && body.error().problem == Problem::unavailable;
    if (!has_failed) show_life();
    if (has_failed && !errand.copies.empty()) return;
    const auto pause = calls_.pause_after(body, errand.attempts, start_);
    if (!pause) return end(errand, std::move(body));
    const auto turn = errand.read->is_paced ? calls_.policy_.reserve(1, now) : now;
    if (!turn) return end(errand, std::move(body));
    // The pace spares a busy bucket, so these pauses only double.
    const int shortening = is_busy && errand.read->is_paced ? 1 << (errand.attempts - 1) : 1;
    errand.due = std::max(now + *pause / shortening, *turn);
  }

  BucketCalls& calls_;
  HttpPool::Group group_;
  const Instant start_ = steady_now();
  std::vector<Errand> errands_;
  size_t open_;
};

HttpRequest BucketCalls::request(std::string method, std::string target, std::string header,
                                 std::string_view body) {
  return {.method = std::move(method),
          .url = std::move(target),
          .headers = {std::move(header)},
          .body = body,
          .connect_timeout = connect_timeout,
          .timeout = request_timeout,
          .stall_timeout = stall_timeout,
          .gives_up_on_lost_packets = true};
}

Result<std::string> BucketCalls::body_of(const HttpRequest& request,
                                         Result<HttpResponse> response) {
  if (!response) return fail(response.error());
  if (response->status / 100 == 2) {
    policy_.on_success();
    return std::move(response->body);
  }
  // The object ends before that range, or is empty.
  if (s3_error_code(response->body) == "InvalidRange") return std::string();
  return fail(error_of_refusal(bucket_, use_, request, *response));
}

std::optional<Duration> BucketCalls::pause_after(const Result<std::string>& outcome, int attempts,
                                                 Instant start) {
  if (outcome || outcome.error().problem != Problem::unavailable) return std::nullopt;
  const Instant now = steady_now();
  if (attempts == most_attempts ||
      now - start > (attempts == 1 ? no_new_attempt_after : no_third_attempt_after) ||
      !policy_.may_retry(now)) {
    return std::nullopt;
  }
  std::random_device random;
  const Duration typical = first_pause * (1 << 2 * (attempts - 1));
  return std::chrono::ceil<Duration>(typical * std::uniform_real_distribution(0.5, 1.5)(random));
}

// A failed request may still land, unless the store has turned it away. That does no harm, but for
// a stamp: once its repeat is proven, it would make an old copy pass for the store (stamps.h).
Result<std::string> BucketCalls::call(const HttpRequest& request) {
  const Instant start = steady_now();
  for (int attempts = 1;; ++attempts) {
    auto response = bucket_.call(request);
    const bool is_turned_away = response && (response->status == 429 || response->status == 503);
    auto body = body_of(request, std::move(response));
    if (request.is_sent_once && !is_turned_away) return body;
    const auto pause = pause_after(body, attempts, start);
    if (!pause) return body;
    std::this_thread::sleep_for(*pause);
  }
}

// Blocks pass between the threads both ways. So the caller's meter counts none of them, but only
// its own copy of the answers.
std::vector<Result<std::string>> BucketCalls::read(std::span<const Read> reads) {
  const NoMemoryCeiling uninterrupted;
  MemoryMeter apart;
  std::optional<MeteredMemory> uncounted(std::in_place, apart);
  std::vector<Result<std::string>> answers = Batch(*this, reads).run();
  std::vector<Result<std::string>> own;
  for (Result<std::string>& answer : answers) {
    uncounted.reset();
    own.push_back(answer);
    uncounted.emplace(apart);
    std::ignore = Result<std::string>(std::move(answer));
  }
  return own;
}

}  // namespace patchcensus
