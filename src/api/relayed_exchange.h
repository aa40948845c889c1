// Carries an Exchange's calls from any thread to its connection on the server's thread.
//
// It does not own the connection. So a callback left behind in another thread's queue neither
// keeps a socket open nor touches one after the server has gone.
#pragma once

#include <functional>
#include <memory>
#include <shared_mutex>

#include "api/exchange.h"

namespace patchcensus {

// Used on the server's thread alone. Exchange says what the methods do.
class Connection {
 public:
  virtual ~Connection() = default;

  virtual void count_for(const std::string& user) = 0;
  virtual void read_body(uint64_t most_bytes, std::function<void(std::string)> then) = 0;
  virtual void respond(Response response) = 0;
  virtual void begin_stream(Response response, std::function<void()> then) = 0;
  virtual void send_chunk(std::string bytes, std::function<void()> then) = 0;
  virtual void end_stream() = 0;

  virtual void when_gone(uint64_t request, std::function<void()> then) = 0;

  // Closes it, unless that request has been answered in full.
  virtual void abandon(uint64_t request) = 0;
  virtual void close() = 0;
};

// The way to another thread. Once shut, it drops what it is given.
class Mailbox {
 public:
  using Post = std::function<void(std::function<void()>)>;

  explicit Mailbox(Post post) : post_(std::move(post)) {}

  void post(std::function<void()> call);
  void shut();

 private:
  std::shared_mutex mutex_;
  Post post_;
};

// `request` counts the requests on that connection. `body` is set if it has been read already.
[[nodiscard]] SharedExchange relayed_exchange(RequestHead head, std::optional<std::string> body,
                                              uint64_t request,
                                              std::weak_ptr<Connection> connection,
                                              std::shared_ptr<Mailbox> mailbox);

}  // namespace patchcensus
