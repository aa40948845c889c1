#include "engine/server_config.h"

#include "base/json.h"
#include "engine/engine.h"
#include "engine/queues.h"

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

// A worker takes tasks, queues the subtasks of those that it leads, and exchanges messages. The
// subjects are those of session.cpp and queues.cpp.
Json users_section(const NatsServerSettings& settings) {
  const Json publish = {
      {"allow",
       {"to.*", "in.>", "task.*.*", "$JS.ACK.>", "$JS.API.CONSUMER.INFO.*.workers",
        "$JS.API.CONSUMER.MSG.NEXT.*.workers"}},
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

// The server sends its answers to whatever reply subject a client names, and checks no permission
// for that. Beside the queues, a worker could so have the server itself ask for their removal.
// So the queues have an account without users, and the nodes reach only these subjects of it.
Json accounts_section(const NatsServerSettings& settings) {
  Json exports = Json::array();
  Json imports = Json::array();
  const auto offer = [&](const std::string& subject, const std::string& known_as) {
    exports.push_back({{"service", subject}});
    imports.push_back(
        {{"service", {{"account", "queues"}, {"subject", subject}}}, {"to", known_as}});
  };
  for (const char* subject : {"task.*.*", "$JS.ACK.>", "$JS.API.CONSUMER.INFO.*.workers",
                              "$JS.API.CONSUMER.MSG.NEXT.*.workers"}) {
    offer(subject, subject);
  }
  // By default the server forgets after two minutes whom an answer is for. An old pull request then
  // swallows a task, and its worker hears nothing (journal/bug-h102-lost-pulls.md).
  exports.back()["response_threshold"] = fmt::format("{}m", 2 * typical_pull_expiry.count());
  // Unless all of $JS.API leads somewhere, the server also answers that the nodes have no queues.
  offer("nowhere.>", "$JS.API.>");
  const std::string maker = prefix_for_making_queues(settings.control_password);
  offer("$JS.API.INFO", maker + "usage");
  offer("$JS.API.STREAM.CREATE.*", maker + "stream.$1");
  offer("$JS.API.CONSUMER.DURABLE.CREATE.*.workers", maker + "consumer.$1");
  return {{"queues", {{"jetstream", "enabled"}, {"exports", exports}}},
          {"nodes", {{"users", users_section(settings)}, {"imports", imports}}}};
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
      {"authorization", {{"timeout", handshake_seconds}}},
      {"accounts", accounts_section(settings)},
      {"jetstream", {{"store_dir", settings.folder}, {"max_memory_store", 1 << 30}}},
      {"max_payload", 8 << 20},  // A task travels in one piece, and may carry polygons.

      // Once half of this waits for one client, the server stalls everyone who sends to it. Senders
      // pace their large messages, so a frozen client is dropped long before it gets there.
      {"max_pending", int64_t{2} << 30},
      {"write_deadline", "30s"},

      // A frozen or cut-off client is dropped after 20 to 30 seconds. Each task that it swallows
      // puts that off by up to one interval.
      {"ping_interval", "5s"},
      {"ping_max", 4}};
  if (!settings.tls.cert_file.empty()) config["tls"] = tls_section(settings.tls);
  return config.dump(2) + "\n";
}

}  // namespace patchcensus
