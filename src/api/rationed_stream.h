// The TCP stream beneath TLS. OpenSSL computes when bytes arrive, so during the handshake they are
// handed to it only in the connection's turn.
#pragma once

#include <utility>  // Boost 1.74's Asio forgets it.

#include <boost/beast/core/tcp_stream.hpp>

#include "api/handshake_queue.h"
#include "api/peer_address.h"

namespace patchcensus {

class RationedStream : public boost::beast::tcp_stream {
 public:
  using boost::beast::tcp_stream::tcp_stream;

  void begin_rationing(HandshakeQueue& queue) { queue_ = &queue; }
  void end_rationing() { queue_ = nullptr; }

  // The handler keeps the connection, and so this stream, alive.
  template <class Buffers, class Handler>
  void async_read_some(const Buffers& buffers, Handler&& handler) {
    using Plain = boost::beast::tcp_stream;
    if (queue_ == nullptr) return Plain::async_read_some(buffers, std::forward<Handler>(handler));
    const auto kept = std::make_shared<std::decay_t<Handler>>(std::forward<Handler>(handler));
    Plain::async_read_some(buffers, [this, kept](boost::system::error_code error, size_t bytes) {
      if (error) return (*kept)(error, bytes);
      queue_->add(peer_of(socket()), [this, kept, bytes](bool may_go_on) {
        if (!socket().is_open()) return false;
        if (may_go_on) {
          (*kept)({}, bytes);
        } else {
          (*kept)(boost::asio::error::connection_aborted, 0);
        }
        return true;
      });
    });
  }

 private:
  HandshakeQueue* queue_ = nullptr;
};

}  // namespace patchcensus
