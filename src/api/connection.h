// What the listener and its connections share. Everything here belongs to the server's thread.
#pragma once

#include <utility>  // Boost 1.74's Asio forgets it.

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>
#include <optional>

#include "api/connection_table.h"
#include "api/handshake_queue.h"
#include "api/http_server.h"
#include "api/relayed_exchange.h"

namespace patchcensus {

struct Site {
  HttpSettings settings;
  HttpServer::Handler handler;
  ConnectionTable connections;
  HandshakeQueue handshakes;
  HandshakeQueue handshakes_of_known_addresses;
  std::optional<boost::asio::ssl::context> tls;
  std::shared_ptr<Mailbox> mailbox;
};

void serve_connection(Site& site, boost::asio::ip::tcp::socket socket);

}  // namespace patchcensus
