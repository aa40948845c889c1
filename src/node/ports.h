// Finds loopback ports for a local cluster.
//
// The ports of a node that is down look free. So new ones are handed out in turn, by a counter
// that all of a user's clusters share, and none comes up again before some 20,000 others have.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"

namespace patchcensus {

struct PortRange {
  int first;
  int count;
};

// The ports that we hand out: beside those that the kernel gives to outgoing connections, if that
// leaves room.
[[nodiscard]] PortRange range_beside(int first_ephemeral, int last_ephemeral);

// Whether a server of ours would find the port in use.
[[nodiscard]] bool is_listened_on(const std::string& host, uint16_t port);

// Holds ports until it is destroyed, in a way that lets our servers listen on them meanwhile but
// makes them look taken to anybody who is looking for free ones.
class PortReservation {
 public:
  PortReservation() = default;
  PortReservation(const PortReservation&) = delete;
  PortReservation& operator=(const PortReservation&) = delete;
  ~PortReservation();

  // Holds `port` if a server could listen on it.
  [[nodiscard]] bool keep(uint16_t port);

  // If it cannot be kept, or is zero, picks one outside the range that the kernel gives to outgoing
  // connections, which might take it between two runs.
  [[nodiscard]] Result<> keep_or_replace(uint16_t& port);

 private:
  bool reserve(uint16_t port, bool used_by_us_before);

  std::vector<int> sockets_;
};

}  // namespace patchcensus
