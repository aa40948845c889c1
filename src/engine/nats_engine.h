// The real Engine, on NATS servers.
//
// Each lane has a thread of its own, which alone touches its connection, so whatever a server does
// it cannot block the loop or another lane. With the three of libnats, that is all the threads.
//
// A lane is up once its server has echoed a message. It goes down when its connection
// breaks or its server has been silent for about a second, and is then dialled again and again.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/loop.h"
#include "base/result.h"
#include "engine/engine.h"
#include "net/http_client.h"

namespace patchcensus {

struct NatsSettings {
  std::vector<std::string> lane_urls;  // "nats://host:port". A lane is an index into this.
  std::string user;
  std::string password;
  TlsFiles tls;  // With a ca_file, TLS is required.

  std::string address;   // Our own. Any text will do.
  bool control = false;  // A control node listens to control_address too.

  uint64_t largest_message_bytes = uint64_t{1} << 30;  // That we take.
};

// Destroying it sends what is still waiting, for half a second at most, and calls no listener.
// A lane that is being dialled can hold it up for two. The loop must outlive it.
class NatsEngine : public Engine {
 public:
  // Begins to connect. Call it once, on the loop's thread or before the loop runs.
  virtual void start(EngineListener& listener) = 0;
};

// Fails only on unusable settings, such as a missing certificate. The servers need not be there.
[[nodiscard]] Result<std::unique_ptr<NatsEngine>> open_nats_engine(Loop& loop,
                                                                   const NatsSettings& settings);

}  // namespace patchcensus
