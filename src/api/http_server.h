// HTTP/1.1, with or without TLS, on one thread of its own. A request that waits costs a socket
// and a few kilobytes, so thousands can.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "api/exchange.h"

namespace patchcensus {

struct HttpSettings {
  std::string host = "127.0.0.1";
  uint16_t port = 0;  // Zero for any that is free.

  // PEM text. Both are empty for plain HTTP.
  std::string certificate;
  std::string key;

  std::vector<std::string> cors_origins;  // Whose pages may read the answers.

  // Never more than half of the files that the process may open.
  size_t max_connections = 16'384;

  // For a request's head to arrive, and for each further piece of a body to move either way.
  std::chrono::milliseconds idle_timeout{30'000};
};

class HttpServer {
 public:
  // Called on the server's thread when a request's head has arrived. It must not block.
  using Handler = std::function<void(const SharedExchange&)>;

  [[nodiscard]] static Result<std::unique_ptr<HttpServer>> start(const HttpSettings& settings,
                                                                 Handler handler);

  // Exchanges that others still hold stay safe to use, and do nothing.
  virtual ~HttpServer() = default;

  [[nodiscard]] virtual uint16_t port() const = 0;
};

}  // namespace patchcensus
