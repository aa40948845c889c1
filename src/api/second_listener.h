// A second listening socket on the API's port, for the addresses of known users.
//
// The kernel queues new connections for each listening socket, and drops those that find the queue
// full. A flood does that before the server has seen any address, so the kernel must tell them
// apart.
#pragma once

#include <set>
#include <string>

namespace patchcensus {

// So many fit the memory that older kernels allow a socket's filter.
inline constexpr size_t most_steered_addresses = 128;

// Sends new connections from these addresses (peer_address.h) to the socket that has joined `first`
// by SO_REUSEPORT, and all others to `first`. False if the kernel will not.
bool steer_to_second_listener(int first, const std::set<std::string>& addresses);

}  // namespace patchcensus
