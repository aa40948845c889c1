#include "engine/handshake_deadline.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>
#include <condition_variable>
#include <filesystem>
#include <mutex>

#include "base/text.h"

namespace patchcensus {
namespace {

// Zero for anything but a connected socket of the internet.
uint16_t peer_port_of(int descriptor) {
  sockaddr_in6 peer{};  // An IPv4 address has its family and its port in the same places.
  socklen_t size = sizeof peer;
  if (getpeername(descriptor, reinterpret_cast<sockaddr*>(&peer), &size) != 0) return 0;
  return peer.sin6_family == AF_INET || peer.sin6_family == AF_INET6 ? ntohs(peer.sin6_port) : 0;
}

// A connection gets FD_CLOEXEC once its handshake is over (nats_connection.cpp).
void cut_handshakes(uint16_t port) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/self/fd", error); entry != end(entry);
       entry.increment(error)) {
    const auto descriptor = parse_number<int>(entry->path().filename().string());
    if (!descriptor || peer_port_of(*descriptor) != port || fcntl(*descriptor, F_GETFD) != 0)
      continue;
    // The number may be given to another socket at any moment, but a copy stays the same one.
    const int copy = fcntl(*descriptor, F_DUPFD_CLOEXEC, 0);
    if (copy < 0) continue;
    if (peer_port_of(copy) == port) shutdown(copy, SHUT_RDWR);
    close(copy);
  }
}

}  // namespace

std::jthread cut_handshakes_after(std::chrono::milliseconds time, uint16_t port) {
  return std::jthread([time, port](const std::stop_token& stop) {
    std::mutex mutex;
    std::condition_variable_any never;
    std::unique_lock lock(mutex);
    // It goes on, since a slow name server or a second address may have put the handshake off.
    for (auto wait = time; !never.wait_for(lock, stop, wait, [&] { return stop.stop_requested(); });
         wait = time / 4) {
      cut_handshakes(port);
    }
  });
}

}  // namespace patchcensus
