// What the listener and its connections share. Everything here belongs to the server's thread.
#pragma once

#include <utility>  // Boost 1.74's Asio forgets it.

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>
#include <list>
#include <optional>

#include "api/allowance.h"
#include "api/http_server.h"
#include "api/relayed_exchange.h"

namespace patchcensus {

struct Site {
  HttpSettings settings;
  HttpServer::Handler handler;
  std::optional<boost::asio::ssl::context> tls;
  std::shared_ptr<Doorway> doorway;
  Allowance unsent_bytes{settings.max_unsent_bytes};

  // Between them they own every connection. The idle ones owe us bytes, the longest silent first.
  std::list<std::shared_ptr<Connection>> idle;
  std::list<std::shared_ptr<Connection>> busy;
};

void serve_connection(Site& site, boost::asio::ip::tcp::socket socket);

}  // namespace patchcensus
