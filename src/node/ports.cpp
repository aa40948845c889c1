#include "node/ports.h"

#include <fcntl.h>
#include <netdb.h>
#include <netinet/in.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>
#include <fstream>
#include <random>

namespace patchcensus {
namespace {

PortRange our_range() {
  int first_ephemeral = 32'768;
  int last_ephemeral = 60'999;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_ephemeral >> last_ephemeral;
  return range_beside(first_ephemeral, last_ephemeral);
}

// One more than at the last call by any of this user's processes. Random if that cannot be known.
// The folder is fixed, because commands with different TMPDIRs still share the ports.
uint32_t next_turn() {
  uint32_t turn = std::random_device()() / 2;
  const std::string name = fmt::format("/tmp/patchcensus-ports-{}", getuid());
  const int file = open(name.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600);
  if (file < 0) return turn;
  struct stat status{};
  if (fstat(file, &status) == 0 && status.st_uid == getuid() && status.st_nlink == 1) {
    // A holder that is frozen must not hold us up.
    for (int tries = 0; tries < 200 && flock(file, LOCK_EX | LOCK_NB) != 0; ++tries) usleep(1'000);
    std::ignore = pread(file, &turn, sizeof turn, 0);
    ++turn;
    std::ignore = pwrite(file, &turn, sizeof turn, 0);
  }
  close(file);
  return turn;
}

uint16_t next_port() {
  const PortRange range = our_range();
  return range.first + next_turn() % range.count;
}

}  // namespace

PortRange range_beside(int first_ephemeral, int last_ephemeral) {
  constexpr int lowest = 10'081;  // Browsers refuse 10080, and no port above it.
  constexpr int highest = 65'535;
  constexpr int least_count = 2'000;
  if (first_ephemeral - lowest >= least_count) return {lowest, first_ephemeral - lowest};
  if (last_ephemeral >= lowest && highest - last_ephemeral >= least_count)
    return {last_ephemeral + 1, highest - last_ephemeral};
  return {lowest, highest - lowest};
}

bool is_listened_on(const std::string& host, uint16_t port) {
  const addrinfo hints{.ai_flags = AI_PASSIVE, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (getaddrinfo(host.c_str(), std::to_string(port).c_str(), &hints, &found) != 0) return false;
  const int probe = socket(found->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const int yes = 1;
  setsockopt(probe, SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
  const bool is_taken = bind(probe, found->ai_addr, found->ai_addrlen) != 0 && errno == EADDRINUSE;
  close(probe);
  freeaddrinfo(found);
  return is_taken;
}

PortReservation::~PortReservation() {
  for (const int socket : sockets_) close(socket);
}

bool PortReservation::keep(uint16_t port) {
  return port != 0 && reserve(port, true);
}

Result<> PortReservation::keep_or_replace(uint16_t& port) {
  if (keep(port)) return {};
  for (int attempt = 0; attempt < 1'000; ++attempt) {
    port = next_port();
    if (reserve(port, false)) return {};
  }
  return fail(Problem::unavailable, "No loopback port is free; stop some other programs.");
}

// Linux lets two sockets share a port while both allow reuse and neither listens. So a socket that
// allows it only after binding finds the port free of everyone, and then admits only servers.
bool PortReservation::reserve(uint16_t port, bool used_by_us_before) {
  const int held = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const auto allow_reuse = [held] {
    const int yes = 1;
    setsockopt(held, SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
  };
  if (used_by_us_before) allow_reuse();  // Our last connections may linger there.
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  if (bind(held, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    close(held);
    return false;
  }
  allow_reuse();
  sockets_.push_back(held);
  return true;
}

}  // namespace patchcensus
