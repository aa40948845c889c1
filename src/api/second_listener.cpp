#include "api/second_listener.h"

#include <arpa/inet.h>
#include <linux/filter.h>
#include <sys/socket.h>
#include <cstdint>
#include <vector>

namespace patchcensus {
namespace {

// In classic BPF, which needs no privilege. What it returns is the number of a socket.
using Program = std::vector<sock_filter>;

constexpr int source_in_ipv4_header = 12;
constexpr int source_in_ipv6_header = 8;

sock_filter load_word(int offset) {
  return {BPF_LD | BPF_ABS, 0, 0, static_cast<uint32_t>(SKF_NET_OFF + offset)};
}

sock_filter skip_unless(uint32_t word, uint8_t instructions) {
  return {BPF_JMP | BPF_JEQ, 0, instructions, word};
}

sock_filter choose(uint32_t socket) {
  return {BPF_RET, 0, 0, socket};
}

}  // namespace

bool steer_to_second_listener(int first, const std::set<std::string>& addresses) {
  Program for_ipv4{load_word(source_in_ipv4_header)};
  Program for_ipv6;
  for (const std::string& text : addresses) {
    in_addr ipv4{};
    in6_addr ipv6{};
    if (inet_pton(AF_INET, text.substr(text.rfind(':') + 1).c_str(), &ipv4) == 1) {
      for_ipv4.insert(for_ipv4.end(), {skip_unless(ntohl(ipv4.s_addr), 1), choose(1)});
    } else if (inet_pton(AF_INET6, text.c_str(), &ipv6) == 1) {
      for_ipv6.insert(for_ipv6.end(),
                      {load_word(source_in_ipv6_header), skip_unless(ntohl(ipv6.s6_addr32[0]), 3),
                       load_word(source_in_ipv6_header + 4),
                       skip_unless(ntohl(ipv6.s6_addr32[1]), 1), choose(1)});
    }
  }
  // The header's first four bits are its version.
  Program all{load_word(0),
              {BPF_ALU | BPF_RSH, 0, 0, 28},
              skip_unless(6, 1),
              {BPF_JMP, 0, 0, static_cast<uint32_t>(for_ipv4.size() + 1)}};
  for (const Program* part : {&for_ipv4, &for_ipv6}) {
    all.insert(all.end(), part->begin(), part->end());
    all.push_back(choose(0));
  }
  const sock_fprog program{static_cast<uint16_t>(all.size()), all.data()};
  return setsockopt(first, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof program) == 0;
}

}  // namespace patchcensus
