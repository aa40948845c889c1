#include "ledger/etcd_gateway.h"

#include <cstdlib>

#include "net/address_book.h"

namespace patchcensus {
namespace {

std::string text_of(const Json& value) {
  return value.is_string() ? value.get<std::string>() : std::string();
}

std::vector<Member> members_in(const Json& answer) {
  std::vector<Member> members;
  for (const Json& member : part_at(answer, "members")) {
    const Json& urls = part_at(member, "peerURLs");
    members.push_back({.id = number_at(member, "ID"),
                       .name = text_of(part_at(member, "name")),
                       .peer_url = urls.empty() ? "" : text_of(urls.front()),
                       .learner = part_at(member, "isLearner") == true});
  }
  return members;
}

// etcd raises these before it proposes anything.
bool is_refusal(const std::string& reason) {
  return reason == "etcdserver: no leader" || reason.ends_with("not supported for learner");
}

}  // namespace

Result<HttpResponse> EtcdGateway::send(HttpRequest request,
                                       std::chrono::milliseconds timeout) const {
  request.tls = tls_;
  request.connect_timeout = request.timeout = timeout;
  request.lookup_timeout = time_for_a_lookup;
  request.skips_proxy = true;
  return http_call(request);
}

// On the port for peers, a learner lists the members too. One that has been removed, or has not yet
// caught up, may lack itself.
Result<> EtcdGateway::check_identity(uint64_t id, std::chrono::milliseconds timeout) const {
  if (name_.empty() || id == *checked_id_) return {};
  TRY_ASSIGN(const HttpResponse response, send({.url = peer_url_ + "/members"}, timeout));
  for (const Json& member : Json::parse(response.body, nullptr, false)) {
    if (part_at(member, "id") != id) continue;
    if (part_at(member, "name") != name_ && part_at(member, "peerURLs") != Json::array({peer_url_}))
      return fail(Problem::denied, "{} leads to another member than {}.", url_, name_);
    *checked_id_ = id;
  }
  return {};
}

Result<Json> EtcdGateway::call(std::string_view method, const Json& request,
                               std::chrono::milliseconds timeout) const {
  const std::string body = request.dump();
  HttpRequest http{.method = "POST", .url = fmt::format("{}/v3/{}", url_, method), .body = body};
  // Without this, a member that is cut off would hold the transaction until our deadline.
  if (method.starts_with("kv/")) http.headers.emplace_back("Grpc-Metadata-Hasleader: true");
  TRY_ASSIGN(const HttpResponse response, send(std::move(http), timeout));
  Json answer = Json::parse(response.body, nullptr, false);
  if (response.status == 200 && answer.is_object()) return answer;
  const std::string reason = text_of(part_at(answer, "message"));
  return fail(is_refusal(reason) ? Problem::conflict : Problem::unavailable,
              "The ledger's member at {} answered {} ({}).", url_, response.status, reason);
}

uint64_t EtcdGateway::member_behind_name(const Json& answer) const {
  return name_.empty() ? 0 : number_at(part_at(answer, "header"), "member_id");
}

bool EtcdGateway::is_running(std::chrono::milliseconds timeout) const {
  return send({.url = peer_url_ + "/version"}, timeout).has_value();
}

Result<MemberStatus> EtcdGateway::status(std::chrono::milliseconds timeout) const {
  TRY_ASSIGN(const Json answer, call("maintenance/status", Json::object(), timeout));
  const Json& header = part_at(answer, "header");
  TRY(check_identity(number_at(header, "member_id"), timeout));
  return MemberStatus{
      .id = number_at(header, "member_id"),
      .has_leader = number_at(answer, "leader") != 0,
      .learner = part_at(answer, "isLearner") == true,
      .revision = static_cast<Revision>(number_at(header, "revision")),
      .committed_index = number_at(answer, "raftIndex"),
      .applied = {number_at(answer, "raftTerm"), number_at(answer, "raftAppliedIndex")},
      .leads = number_at(answer, "leader") == number_at(header, "member_id"),
      .leader_id = number_at(answer, "leader"),
      .file_bytes = number_at(answer, "dbSize"),
      .used_bytes = number_at(answer, "dbSizeInUse"),
      .space_alarm = part_at(answer, "errors").dump().find("NOSPACE") != std::string::npos};
}

Result<std::vector<Member>> EtcdGateway::members() const {
  return call("cluster/member/list", Json::object(), usual_timeout).map(members_in);
}

Result<std::vector<Member>> EtcdGateway::add_learner(const std::string& peer_url) const {
  const Json request = {{"peerURLs", {peer_url}}, {"isLearner", true}};
  return call("cluster/member/add", request, usual_timeout).map(members_in);
}

Result<> EtcdGateway::promote(uint64_t id) const {
  TRY(call("cluster/member/promote", {{"ID", id}}, usual_timeout));
  return {};
}

Result<> EtcdGateway::move(uint64_t id, const std::string& peer_url) const {
  TRY(call("cluster/member/update", {{"ID", id}, {"peerURLs", {peer_url}}}, usual_timeout));
  return {};
}

Result<> EtcdGateway::remove(uint64_t id) const {
  TRY(call("cluster/member/remove", {{"ID", id}}, usual_timeout));
  return {};
}

Result<Revision> EtcdGateway::reach_quorum() const {
  TRY_ASSIGN(const Json answer, call("kv/range", {{"key", to_base64("quorum")}}, usual_timeout));
  return static_cast<Revision>(number_at(part_at(answer, "header"), "revision"));
}

Result<> EtcdGateway::commit_idle_entry() const {
  TRY(call("kv/deleterange", {{"key", to_base64("quorum")}}, usual_timeout));
  return {};
}

// The gateway's own "hash" is of the whole file as it is now, so we ask on the port for peers.
Result<RecordsHash> EtcdGateway::hash_records(Revision revision,
                                              std::chrono::milliseconds timeout) const {
  const std::string body = Json{{"revision", revision}}.dump();
  TRY_ASSIGN(const HttpResponse response,
             send({.url = peer_url_ + "/members/hashkv", .body = body}, timeout));
  // An idle ledger may be compacted up to its newest revision, and etcd then refuses that number.
  // Revision zero asks for the newest.
  if (response.status == 400 && revision != absent) return hash_records(absent, timeout);
  const Json answer = Json::parse(response.body, nullptr, false);
  if (response.status != 200 || !answer.is_object()) {
    return fail(Problem::unavailable, "The ledger's member at {} gave no hash.", url_);
  }
  return RecordsHash{answer.value("hash", uint64_t{0}), answer.value("compact_revision", absent)};
}

Result<double> EtcdGateway::metric(const std::string& name) const {
  TRY_ASSIGN(const HttpResponse response, send({.url = url_ + "/metrics"}, usual_timeout));
  const std::string start = "\n" + name + " ";
  const size_t place = response.body.find(start);
  if (place == std::string::npos) {
    return fail(Problem::unavailable, "The ledger's member at {} does not show {}.", url_, name);
  }
  return std::strtod(response.body.c_str() + place + start.size(), nullptr);
}

Result<uint64_t> EtcdGateway::quota_bytes() const {
  TRY_ASSIGN(const double bytes, metric("etcd_server_quota_backend_bytes"));
  return bytes > 0 ? static_cast<uint64_t>(bytes) : UINT64_MAX;  // A negative one means none.
}

Result<double> EtcdGateway::bytes_received_from(uint64_t member_id) const {
  return metric(fmt::format(R"(etcd_network_peer_received_bytes_total{{From="{:x}"}})", member_id));
}

Result<> EtcdGateway::compact(Revision revision) const {
  TRY(call("kv/compaction", {{"revision", revision}}, usual_timeout));
  return {};
}

Result<> EtcdGateway::defragment(std::chrono::milliseconds timeout) const {
  TRY(call("maintenance/defragment", Json::object(), timeout));
  return {};
}

Result<> EtcdGateway::clear_space_alarms() const {
  TRY_ASSIGN(const Json answer, call("maintenance/alarm", {{"action", "GET"}}, usual_timeout));
  for (Json alarm : part_at(answer, "alarms")) {
    if (alarm["alarm"] != "NOSPACE") continue;
    alarm["action"] = "DEACTIVATE";
    TRY(call("maintenance/alarm", alarm, usual_timeout));
  }
  return {};
}

const Json& part_at(const Json& object, const char* name) {
  static const Json nothing;
  const auto found = object.find(name);
  return found == object.end() ? nothing : *found;
}

uint64_t number_at(const Json& object, const char* name) {
  return std::strtoull(text_of(part_at(object, name)).c_str(), nullptr, 10);
}

std::string bytes_at(const Json& object, const char* name) {
  return from_base64(text_of(part_at(object, name)));
}

}  // namespace patchcensus
