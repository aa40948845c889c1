// Bare sockets on loopback, for peers that misbehave in ways no real one can be told to.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>
#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

#include "base/check.h"

namespace patchcensus {

class LoopbackSocket {
 public:
  explicit LoopbackSocket(int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0))
      : descriptor_(descriptor) {}
  LoopbackSocket(const LoopbackSocket&) = delete;
  LoopbackSocket& operator=(const LoopbackSocket&) = delete;
  ~LoopbackSocket() { close(descriptor_); }

  // Takes a free port. Until this socket goes, the port is free only for a server that sets
  // SO_REUSEADDR and asks for it by number, so it stays safe while that server restarts.
  uint16_t reserve_port() {
    const int yes = 1;
    setsockopt(descriptor_, SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
    sockaddr_in address = address_of(0);
    socklen_t size = sizeof address;
    auto* generic = reinterpret_cast<sockaddr*>(&address);
    CHECK(bind(descriptor_, generic, size) == 0, "no port is free");
    getsockname(descriptor_, generic, &size);
    return ntohs(address.sin_port);
  }
  uint16_t listen(int backlog = 16) {
    const uint16_t port = reserve_port();
    ::listen(descriptor_, backlog);
    return port;
  }
  LoopbackSocket accept() {
    return LoopbackSocket(accept4(descriptor_, nullptr, nullptr, SOCK_CLOEXEC));
  }
  bool connect(uint16_t port) {
    const sockaddr_in address = address_of(port);
    return ::connect(descriptor_, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
  }

  void write(std::string_view bytes) {
    send(descriptor_, bytes.data(), bytes.size(), MSG_NOSIGNAL);
  }
  std::string read_through(std::string_view ending) {
    std::string bytes;
    char letter = 0;
    while (!bytes.ends_with(ending) && read(descriptor_, &letter, 1) == 1) bytes += letter;
    return bytes;
  }

  // Passes on what arrives, until this socket ends or is shut down.
  void copy_to(LoopbackSocket& other) {
    std::array<char, 4096> bytes{};
    for (ssize_t size = 0; (size = read(descriptor_, bytes.data(), bytes.size())) > 0;) {
      other.write({bytes.data(), static_cast<size_t>(size)});
    }
  }
  int release() { return std::exchange(descriptor_, -1); }
  void shut_down() { shutdown(descriptor_, SHUT_RDWR); }

 private:
  static sockaddr_in address_of(uint16_t port) {
    return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  }

  int descriptor_;
};

}  // namespace patchcensus
