#include "engine/session.h"

#include <utility>

#include "net/url.h"

namespace patchcensus {
namespace {

// Dots, stars and blanks mean something in a subject.
std::string subject_of_address(std::string_view address) {
  return "to." + percent_encode(address, "-_");
}

std::string inbox_of(const std::string& session_name) {
  return std::string(inbox_prefix) + session_name + ".";
}

}  // namespace

std::vector<std::string> Session::subjects(const NatsSettings& settings, const std::string& name) {
  return {inbox_of(name) + ">", subject_of_address(settings.address),
          subject_of_address(settings.control ? control_address : workers_address)};
}

Session::Session(NatsConnection& connection, const NatsSettings& settings, const std::string& name)
    : connection_(connection),
      inbox_(inbox_of(name)),
      sender_(connection, inbox_ + "part.", settings.largest_message_bytes),
      receiver_(connection, settings.largest_message_bytes) {
  connection_.publish({.subject = inbox_ + "hello"});
}

void Session::obey(LaneCommand&& command, Instant now) {
  std::string subject = subject_of_address(command.address);
  if (command.bytes.size() > chunk_bytes)
    return sender_.send(std::move(subject), std::move(command.bytes), now);
  connection_.publish({std::move(subject), "", std::move(command.bytes)});
}

// The server takes our subscriptions before whatever we then send.
void Session::take(const Incoming& incoming, Instant now, std::vector<LaneEvent>& events) {
  if (!std::exchange(is_up_, true)) events.push_back({.kind = LaneEvent::Kind::up});
  if (incoming.subject.starts_with(inbox_)) return take_answer(incoming, now);
  auto message = incoming.reply.empty() ? std::optional(std::string(incoming.bytes))
                                        : receiver_.take_chunk(incoming, now);
  if (message) events.push_back({.kind = LaneEvent::Kind::message, .bytes = std::move(*message)});
}

void Session::take_answer(const Incoming& answer, Instant now) {
  const std::string_view kind = answer.subject.substr(inbox_.size());
  if (kind.starts_with("part.")) sender_.take_answer(answer, now);
  heard_farewell_ |= kind == "farewell";
}

void Session::advance(Instant now) {
  sender_.forget_stalled(now);
  receiver_.forget_stalled(now);
  receiver_.give_turns(now);
}

void Session::ping() {
  connection_.publish_first({.subject = inbox_ + "ping"});
}

bool Session::is_echo(const Incoming& incoming) const {
  return incoming.subject.starts_with(inbox_) && incoming.subject.substr(inbox_.size()) == "ping";
}

bool Session::finish() {
  if (!said_farewell_ && sender_.idle()) {
    connection_.publish({.subject = inbox_ + "farewell"});
    said_farewell_ = true;
  }
  return heard_farewell_;
}

}  // namespace patchcensus
