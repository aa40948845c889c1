#include "engine/session.h"

#include <algorithm>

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

// After a partition the server does not know that our last connection is dead, and gives tasks to
// the pulls that it left standing. So each session also receives what is meant for earlier ones.
std::vector<std::string> Session::subjects(const NatsSettings& settings, const std::string& name) {
  std::vector<std::string> subjects{inbox_of(name.substr(0, name.find('.'))) + ">",
                                    subject_of_address(settings.address),
                                    subject_for_unpulled_queues(settings.format_version)};
  subjects.push_back(subject_of_address(settings.control ? control_address : workers_address));
  return subjects;
}

Session::Session(NatsConnection& connection, const NatsSettings& settings, Lane lane,
                 const std::string& name, Duration pull_expiry)
    : connection_(connection),
      format_version_(settings.format_version),
      inbox_(inbox_of(name)),
      unpulled_subject_(subject_for_unpulled_queues(format_version_)),
      setup_(connection, settings, lane, inbox_ + "setup."),
      pulls_(connection, format_version_, inbox_ + "pull.", pull_expiry),
      sender_(connection, inbox_ + "part.", settings.largest_message_bytes),
      receiver_(connection, settings.largest_message_bytes) {
  if (settings.control) watch_.emplace(connection, settings, lane, inbox_ + "watch.");
}

void Session::obey(LaneCommand&& command, Instant now) {
  switch (command.kind) {
    case LaneCommand::Kind::send:
      if (command.bytes.size() > chunk_bytes) {
        return sender_.send(subject_of_address(command.target), std::move(command.bytes), now);
      }
      return connection_.publish(
          {subject_of_address(command.target), "", std::move(command.bytes)});
    case LaneCommand::Kind::enqueue:
      return connection_.publish(
          {subject_of_queue(format_version_, command.queue), "", std::move(command.bytes)});
    case LaneCommand::Kind::pull:
      return pulls_.wish(command.queue, now);
    case LaneCommand::Kind::stop_pulling:
      return pulls_.forget_wishes(command.queue);
    case LaneCommand::Kind::accept:
      // A restarted server numbers its tasks anew, so an old receipt could take another's task.
      if (!command.target.starts_with(inbox_)) return;
      return connection_.publish({.subject = command.target.substr(inbox_.size())});
  }
}

void Session::take(const Incoming& incoming, Instant now, std::vector<LaneEvent>& events) {
  if (incoming.subject.starts_with(inbox_)) return take_answer(incoming, now, events);
  if (incoming.subject == unpulled_subject_)
    return pulls_.take_unpulled_queues(incoming.bytes, now);
  if (!setup_.done() || incoming.subject.starts_with(inbox_prefix)) return;
  if (const auto queue = queue_of_subject(incoming.subject)) {
    if (!pulls_.take_task(*queue, incoming.reply)) return;
    events.push_back(
        {.kind = LaneEvent::Kind::task,
         .delivery = {*queue, std::string(incoming.bytes), inbox_ + std::string(incoming.reply),
                      is_redelivery(incoming.reply)}});
    return;
  }
  auto message = incoming.reply.empty() ? std::optional(std::string(incoming.bytes))
                                        : receiver_.take_chunk(incoming, now);
  if (message) events.push_back({.kind = LaneEvent::Kind::message, .bytes = std::move(*message)});
}

void Session::take_answer(const Incoming& answer, Instant now, std::vector<LaneEvent>& events) {
  const std::string_view kind = answer.subject.substr(inbox_.size());
  if (kind.starts_with("part.")) {
    sender_.take_answer(answer, now);
  } else if (kind.starts_with("pull.")) {
    pulls_.take_refusal(answer, now);
  } else if (kind.starts_with("watch.") && watch_) {
    watch_->take_answer(answer);
  } else if (kind == "farewell") {
    heard_farewell_ = true;
  } else if (kind.starts_with("setup.") && !setup_.done()) {
    setup_.take_answer(answer, now);
    if (setup_.done()) events.push_back({.kind = LaneEvent::Kind::up});
  }
}

Instant Session::advance(Instant now) {
  sender_.forget_stalled(now);
  receiver_.forget_stalled(now);
  receiver_.give_turns(now);
  const Instant due = watch_ && setup_.done() ? watch_->advance(now) : setup_.advance(now);
  return std::min(due, pulls_.advance(now));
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
