#include "engine/queues.h"

#include <spdlog/spdlog.h>
#include <algorithm>
#include <charconv>

#include "base/json.h"
#include "net/sha256.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;
using Nanoseconds = std::chrono::nanoseconds;

constexpr std::string_view task_prefix = "task.";
constexpr auto answer_timeout = 5s;
constexpr int request_expired = 408;
constexpr int queue_ceiling = 100'000;  // Ten tasks, and ten wishes, for each of 10,000 workers.

std::string stream_of(uint32_t format_version, Queue queue) {
  return fmt::format("v{}q{}", format_version, queue);
}

std::string question_about(uint32_t format_version, Queue queue) {
  return fmt::format("$JS.API.CONSUMER.INFO.{}.workers", stream_of(format_version, queue));
}

uint64_t count_in(const Json& answer, const char* name) {
  const auto count = answer.find(name);
  return count != answer.end() && count->is_number_unsigned() ? count->get<uint64_t>() : 0;
}

// When a queue is full its oldest tasks go, which are likely those of abandoned attempts. The
// ceiling on bytes is the server's, for all queues together.
std::string stream_request(uint32_t format_version, Queue queue) {
  const Json config = {{"name", stream_of(format_version, queue)},
                       {"subjects", {subject_of_queue(format_version, queue)}},
                       {"storage", "memory"},
                       {"retention", "workqueue"},
                       {"max_msgs", queue_ceiling},
                       {"max_age", Nanoseconds(30min).count()},
                       {"discard", "old"}};
  return config.dump();
}

// A frozen worker's pull swallows a task, so the first repeats come soon. But an overloaded server
// reads acceptances late, and repeating every task at a fixed rate would bury it.
std::string consumer_request(const std::string& stream) {
  Json waits = Json::array();
  for (const auto wait : {300ms, 600ms, 1200ms, 2400ms, 5000ms})
    waits.push_back(Nanoseconds(wait).count());
  const Json config = {
      {"durable_name", "workers"},    {"ack_policy", "explicit"},         {"backoff", waits},
      {"max_deliver", queue_ceiling},  // The server wants one beside a back-off.
      {"max_waiting", queue_ceiling}, {"max_ack_pending", queue_ceiling}, {"mem_storage", true}};
  return Json{{"stream_name", stream}, {"config", config}}.dump();
}

std::optional<Queue> number_after(std::string_view prefix, std::string_view text) {
  if (!text.starts_with(prefix)) return std::nullopt;
  Queue queue = 0;
  const auto [end, error] = std::from_chars(text.begin() + prefix.size(), text.end(), queue);
  return error == std::errc() && end == text.end() ? std::optional(queue) : std::nullopt;
}

}  // namespace

std::string subject_of_queue(uint32_t format_version, Queue queue) {
  return fmt::format("{}{}.{}", task_prefix, format_version, queue);
}

std::optional<Queue> queue_of_subject(std::string_view subject) {
  if (!subject.starts_with(task_prefix)) return std::nullopt;
  return number_after("", subject.substr(subject.rfind('.') + 1));
}

// A task's reply subject counts its deliveries: $JS.ACK.STREAM.workers.COUNT. and so on.
bool is_redelivery(std::string_view reply) {
  return reply.find(".workers.1.") == std::string_view::npos;
}

std::string prefix_for_making_queues(const std::string& control_password) {
  return fmt::format("queues.make.{}.", sha256_of("queues " + control_password));
}

std::string subject_for_unpulled_queues(uint32_t format_version) {
  return fmt::format("{}unpulled.{}", notice_prefix, format_version);
}

Instant QueueSetup::advance(Instant now) {
  if (done_) return Instant::max();
  if (now < next_round_at_) return next_round_at_;
  ++round_;
  unanswered_ = 0;
  refused_ = false;
  if (is_maker_) {
    make_queues();
  } else {
    ask(question_about(settings_.format_version, open_queue), "");
  }
  return next_round_at_ = now + answer_timeout;
}

// The server takes a connection's requests in order, and accepts what exists already. All streams
// come first, to keep the consumers well clear of a stream that the server may still be making for
// a connection that we gave up. The open queue comes last, so that whoever sees it has them all.
void QueueSetup::make_queues() {
  const uint32_t version = settings_.format_version;
  const std::string prefix = prefix_for_making_queues(settings_.password);
  for (Queue queue = settings_.queues; queue-- > 0;) {
    ask(prefix + "stream." + stream_of(version, queue), stream_request(version, queue));
  }
  for (Queue queue = settings_.queues; queue-- > 0;) {
    const std::string stream = stream_of(version, queue);
    ask(fmt::format("{}consumer.{}", prefix, stream), consumer_request(stream));
  }
}

void QueueSetup::ask(std::string subject, std::string request) {
  connection_.publish({std::move(subject), inbox_ + std::to_string(round_), std::move(request)});
  ++unanswered_;
}

void QueueSetup::take_answer(const Incoming& answer, Instant now) {
  if (number_after(inbox_, answer.subject) != round_ || unanswered_ == 0) return;
  const Json body = Json::parse(answer.bytes, nullptr, /*allow_exceptions=*/false);
  // A server may answer for the nodes' account as well as for the queues' (server_config.cpp).
  if (answer.bytes.find("JetStream not enabled for account") != answer.bytes.npos) return;
  if (!refused_ && (!body.is_object() || body.contains("error"))) {
    refused_ = true;
    // A refusal that soon passes is not worth a word.
    if (is_maker_ && round_ % 100 == 10) {
      spdlog::warn("A lane refuses to make its queues ({} {}); check its server's configuration.",
                   answer.status, answer.bytes);
    }
  }
  --unanswered_;
  done_ = unanswered_ == 0 && !refused_;
  next_round_at_ = now + (unanswered_ > 0 ? answer_timeout : 25ms * std::min(round_, 20U));
}

Instant QueueWatch::advance(Instant now) {
  if (now < next_look_at_) return next_look_at_;
  connection_.publish({prefix_for_making_queues(settings_.password) + "usage", inbox_ + "all", ""});
  return next_look_at_ = now + (is_own_lane_ ? 2s : 10s);
}

void QueueWatch::take_answer(const Incoming& answer) {
  const uint32_t version = settings_.format_version;
  const Json body = Json::parse(answer.bytes, nullptr, /*allow_exceptions=*/false);
  if (const auto queue = number_after(inbox_, answer.subject); queue && unanswered_ > 0) {
    const bool has_tasks = count_in(body, "num_pending") + count_in(body, "num_ack_pending") > 0;
    if (has_tasks && count_in(body, "num_waiting") == 0) unpulled_.push_back(*queue);
    if (--unanswered_ > 0 || unpulled_.empty()) return;
    connection_.publish({subject_for_unpulled_queues(version), "", Json(unpulled_).dump()});
  } else if (count_in(body, "memory") > 0) {
    unpulled_.clear();
    unanswered_ = settings_.queues;
    for (Queue each = 0; each < settings_.queues; ++each)
      connection_.publish({question_about(version, each), inbox_ + std::to_string(each), ""});
  }
}

void Pulls::wish(Queue queue, Instant now) {
  ask_again_at_[queue].push_back(request(queue, now));
}

// A young request may have been on its way when the server was asked.
void Pulls::take_unpulled_queues(std::string_view list, Instant now) {
  const Json queues = Json::parse(list, nullptr, /*allow_exceptions=*/false);
  for (auto& [queue, times] : ask_again_at_) {
    if (std::find(queues.begin(), queues.end(), Json(queue)) == queues.end()) continue;
    for (Instant& time : times) {
      if (time - expiry_ <= now) time = now;
    }
  }
}

Instant Pulls::request(Queue queue, Instant now) {
  connection_.publish(
      {fmt::format("$JS.API.CONSUMER.MSG.NEXT.{}.workers", stream_of(format_version_, queue)),
       inbox_ + std::to_string(queue),
       fmt::format(R"({{"batch":1,"expires":{}}})", Nanoseconds(expiry_).count())});
  return now + expiry_ + answer_timeout;
}

bool Pulls::take_task(Queue queue, std::string_view reply) {
  const auto place = ask_again_at_.find(queue);
  if (place == ask_again_at_.end()) {
    connection_.publish({.subject = std::string(reply), .bytes = "-NAK"});
    return false;
  }
  place->second.pop_front();
  if (place->second.empty()) ask_again_at_.erase(place);
  return true;
}

void Pulls::take_refusal(const Incoming& refusal, Instant now) {
  const auto queue = number_after(inbox_, refusal.subject);
  const auto place = queue ? ask_again_at_.find(*queue) : ask_again_at_.end();
  if (place == ask_again_at_.end()) return;
  place->second.pop_front();
  place->second.push_back(now + (refusal.status == request_expired ? 0ms : 100ms));
}

Instant Pulls::advance(Instant now) {
  Instant next = Instant::max();
  for (auto& [queue, times] : ask_again_at_) {
    for (Instant& time : times) {
      if (time <= now) time = request(queue, now);
      next = std::min(next, time);
    }
  }
  return next;
}

}  // namespace patchcensus
