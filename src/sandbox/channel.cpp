#include "sandbox/channel.h"

#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>
#include <algorithm>

#include "base/bytes.h"
#include "base/valid_text.h"

namespace patchcensus {
namespace {

constexpr int look_every_ms = 10;
constexpr size_t header_bytes = 9;
constexpr size_t most_error_bytes = 64 << 10;

// Memory is taken as the bytes arrive, and not on the word of their header.
constexpr size_t step_bytes = 16 << 20;

bool may_pass(ssize_t count) {
  return count < 0 && (errno == EAGAIN || errno == EINTR);
}

}  // namespace

Result<std::string> Channel::Message::outcome() && {
  if (kind == Kind::value) return std::move(body);
  Reader in(body);
  const auto problem = static_cast<Problem>(in.number_up_to(static_cast<int>(Problem::failed)));
  return fail(Error{problem, shortened(std::string(in.rest()), most_error_bytes)});
}

Channel::~Channel() {
  close(descriptor_);
}

bool Channel::send(Kind kind, std::string_view body) {
  Writer header;
  header.fixed(kind);
  header.fixed<uint64_t>(body.size());
  return send_bytes(header.take()) && send_bytes(body);
}

bool Channel::send(const Result<std::string>& outcome) {
  if (outcome) return send(Kind::value, *outcome);
  Writer out;
  out.number(static_cast<uint64_t>(outcome.error().problem));
  out.raw(outcome.error().message);
  return send(Kind::error, out.take());
}

std::optional<Channel::Message> Channel::receive(uint64_t most_bytes) {
  std::string header;
  if (!receive_bytes(header, header_bytes)) return std::nullopt;
  Reader in(header);
  Message message{in.fixed<Kind>()};
  const auto size_bytes = in.fixed<uint64_t>();
  has_met_nonsense_ = message.kind > Kind::error || size_bytes > most_bytes;
  if (has_met_nonsense_ || !receive_bytes(message.body, size_bytes)) return std::nullopt;
  return message;
}

bool Channel::send_bytes(std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t count =
        ::send(descriptor_, bytes.data(), bytes.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
    if (count > 0) {
      bytes.remove_prefix(count);
    } else if (!may_pass(count) || !wait_for(POLLOUT)) {
      return false;
    }
  }
  return true;
}

bool Channel::receive_bytes(std::string& bytes, uint64_t count) {
  for (size_t done = 0; done < count;) {
    if (done == bytes.size()) bytes.resize(std::min<uint64_t>(count, done + step_bytes));
    if (!wait_for(POLLIN)) return false;
    const ssize_t more = recv(descriptor_, &bytes[done], bytes.size() - done, MSG_DONTWAIT);
    if (more > 0) {
      done += more;
    } else if (!may_pass(more)) {
      return false;
    }
  }
  return true;
}

bool Channel::wait_for(short event) {
  pollfd awaited{.fd = descriptor_, .events = event};
  poll(&awaited, 1, may_go_on_ ? look_every_ms : -1);
  return !may_go_on_ || may_go_on_();
}

}  // namespace patchcensus
