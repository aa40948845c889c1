// One HTTP request and its answer, as the routes see them.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace patchcensus {

struct RequestHead {
  std::string method;
  std::string target;  // The path and the query, as sent.
  std::string authorization;
  std::optional<std::string> idempotency_key;
  std::optional<uint64_t> content_bytes;  // Unknown if the body comes in chunks.
  std::string range;                      // These headers are empty if they were not sent.
  std::string if_range;
  std::string accept_encoding;
  std::string visitor;
  std::string origin;
  std::string traceparent;
  std::string try_of_call;  // The header Patchcensus-Try.
};

struct Response {
  int status = 200;
  std::map<std::string, std::string> headers;
  std::string body;
  std::string_view static_body;  // In place of `body`, for bytes that the program itself holds.
  std::shared_ptr<void> held_until_sent;

  // What it says of the store, which must be proven before it is sent (confirmed_exchange.h).
  std::vector<std::string> stored_keys;
  std::string missing_key;
  std::function<void()> if_unconfirmed;  // Called on the loop, if a 503 goes in its place.
};

// Every method may be called from any thread, and the callbacks run on the server's. The
// connection closes when nobody holds the exchange any more and no answer was given.
class Exchange {
 public:
  virtual ~Exchange() = default;

  [[nodiscard]] virtual const RequestHead& head() const = 0;

  // True once the client has gone, so that working on the request is pointless.
  [[nodiscard]] virtual bool is_closed() const = 0;

  // Calls `then` once if the client goes, or has gone, before it is answered. `then` is kept until
  // one of the two happens, so it should not own the exchange.
  virtual void when_gone(std::function<void()> then) = 0;

  // Says whose connection this is; see connection_table.h.
  virtual void count_for(const std::string& user) = 0;

  // A longer body is answered with 413, a broken one with 400, and `then` is not called. For a
  // short body that came together with its head, `then` is called at once, on the caller's thread.
  virtual void read_body(uint64_t most_bytes, std::function<void(std::string)> then) = 0;

  virtual void respond(Response response) = 0;

  // Sends the status and the headers, with the response's body as a first chunk. Each `then` is
  // called once the client has taken what was sent, and never if it has gone. A stream that is
  // dropped without end_stream lacks its last chunk, so no client takes it for whole. If the
  // response has a Content-Length, the bytes go without chunk framing, and must add up to it.
  virtual void begin_stream(Response response, std::function<void()> then) = 0;
  virtual void send_chunk(std::string bytes, std::function<void()> then) = 0;
  virtual void end_stream() = 0;
};

using SharedExchange = std::shared_ptr<Exchange>;

}  // namespace patchcensus
