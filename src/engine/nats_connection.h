// One connection to one NATS server: all that we use of libnats.
//
// libnats runs here without its reader and flusher threads, and without reconnecting, which would
// replay old messages. One thread drives it: publish, write, wait, read, and round again.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "engine/nats_engine.h"

namespace patchcensus {

struct Outgoing {
  std::string subject;
  std::string reply;  // May be empty.
  std::string bytes;
};

struct Incoming {
  std::string_view subject;
  std::string_view reply;
  std::string_view bytes;
  int status = 0;  // Set if the server itself answers: 503 if nobody is there.
};

class NatsConnection {
 public:
  virtual ~NatsConnection() = default;

  // Both only queue the message, one at the back and one at the front.
  virtual void publish(Outgoing message) = 0;
  virtual void publish_first(Outgoing message) = 0;
  [[nodiscard]] virtual bool has_unwritten() const = 0;

  // The payloads so far: all that were queued, and those that publish_first can no longer pass.
  [[nodiscard]] virtual uint64_t published_bytes() const = 0;
  [[nodiscard]] virtual uint64_t departed_bytes() const = 0;

  // These fail once the connection is broken. They return at once, except that with TLS libnats
  // waits for room to write and for the rest of a record, until the socket is shut down.
  [[nodiscard]] virtual Result<> write() = 0;
  [[nodiscard]] virtual Result<> read(const std::function<void(const Incoming&)>& take) = 0;

  // Ours until destruction, even after libnats has closed its own descriptor.
  [[nodiscard]] virtual int socket() const = 0;
};

class NatsDialer {
 public:
  virtual ~NatsDialer() = default;

  // Connects and subscribes to `subjects`. Blocks for two seconds at most, and two more for a first
  // lookup of the name.
  [[nodiscard]] virtual Result<std::unique_ptr<NatsConnection>> dial(
      const std::vector<std::string>& subjects) = 0;
};

[[nodiscard]] Result<std::unique_ptr<NatsDialer>> make_nats_dialer(const NatsSettings& settings,
                                                                   const std::string& url);

}  // namespace patchcensus
