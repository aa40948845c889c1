// The configuration of one lane's server, to be run as  nats-server --config FILE.
#pragma once

#include <cstdint>
#include <string>

#include "net/http_client.h"

namespace patchcensus {

// Only a control node may listen at the control nodes' address, or call the roll.
inline constexpr const char* nats_control_user = "control";
inline constexpr const char* nats_worker_user = "patchcensus";

// A host's name may lead to another lane's server for a while. Only one lane knows this user.
[[nodiscard]] std::string user_of_lane(const std::string& user, size_t lane);

struct NatsServerSettings {
  std::string name;
  size_t lane = 0;
  std::string host = "127.0.0.1";  // The address to listen on.
  uint16_t port = 0;
  std::string control_password;
  std::string worker_password;

  // With a cert_file, clients must use TLS. With a ca_file too, they must show a certificate.
  TlsFiles tls;
};

// The text holds the passwords, so keep the file private.
[[nodiscard]] std::string nats_server_config(const NatsServerSettings& settings);

}  // namespace patchcensus
