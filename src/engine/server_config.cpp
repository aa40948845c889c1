#include "engine/server_config.h"

#include "base/json.h"
#include "engine/engine.h"

namespace patchcensus {
namespace {

// Generous, because a thousand workers may shake hands at once.
constexpr int handshake_seconds = 10;

Json tls_section(const TlsFiles& tls) {
  Json section = {
      {"cert_file", tls.cert_file}, {"key_file", tls.key_file}, {"timeout", handshake_seconds}};
  if (!tls.ca_file.empty()) section.update({{"ca_file", tls.ca_file}, {"verify", true}});
  return section;
}

// A worker only exchanges messages. The subjects are those of session.cpp.
Json users_section(const NatsServerSettings& settings) {
  const Json publish = {{"allow", Json::array({"to.*", "in.>"})},
                        {"deny", Json::array({"to." + std::string(workers_address)})}};
  const Json subscribe = {{"allow", Json::array({"to.*", "in.>"})},
                          {"deny", Json::array({"to." + std::string(control_address)})}};
  const Json of_any_lane = {{{"user", nats_control_user}, {"password", settings.control_password}},
                            {{"user", nats_worker_user},
                             {"password", settings.worker_password},
                             {"permissions", {{"publish", publish}, {"subscribe", subscribe}}}}};
  Json users = of_any_lane;
  for (Json user : of_any_lane) {
    user["user"] = user_of_lane(user["user"], settings.lane);
    users.push_back(std::move(user));
  }
  return users;
}

}  // namespace

std::string user_of_lane(const std::string& user, size_t lane) {
  return fmt::format("{}-{}", user, lane);
}

std::string nats_server_config(const NatsServerSettings& settings) {
  Json config = {
      {"server_name", settings.name},
      {"host", settings.host},
      {"port", settings.port},
      {"authorization", {{"timeout", handshake_seconds}, {"users", users_section(settings)}}},
      {"max_payload", 8 << 20},  // Well above a chunk.

      // Once half of this waits for one client, the server stalls everyone who sends to it. Senders
      // pace their large messages, so a frozen client is dropped long before it gets there.
      {"max_pending", int64_t{2} << 30},
      {"write_deadline", "30s"},

      // A frozen or cut-off client is dropped after 20 to 30 seconds. Each message that it is sent
      // puts that off by up to one interval.
      {"ping_interval", "5s"},
      {"ping_max", 4}};
  if (!settings.tls.cert_file.empty()) config["tls"] = tls_section(settings.tls);
  return config.dump(2) + "\n";
}

}  // namespace patchcensus
