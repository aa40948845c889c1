// Before a client has shown a token, only its address tells it from others.
#pragma once

#include <utility>  // Boost 1.74's Asio forgets it.

#include <boost/asio/ip/tcp.hpp>
#include <string>

namespace patchcensus {

// One machine commonly has all the IPv6 addresses that share their first eight bytes.
[[nodiscard]] inline std::string peer_of(const boost::asio::ip::tcp::socket& socket) {
  boost::system::error_code ignored;
  const auto address = socket.remote_endpoint(ignored).address();
  if (address.is_v4() || address.to_v6().is_v4_mapped()) return address.to_string();
  auto bytes = address.to_v6().to_bytes();
  std::fill(bytes.begin() + 8, bytes.end(), 0);
  return boost::asio::ip::address_v6(bytes).to_string();
}

}  // namespace patchcensus
