#include "api/routes.h"

namespace patchcensus {
namespace {

// The build makes this file from docs/openapi.json.
constexpr std::string_view openapi_text =
#include "api/openapi.inc"
    ;

Json queue_of(const Control& control) {
  uint64_t running = 0;
  std::map<std::string, uint64_t> by_user;
  uint64_t pending = 0;
  for (const auto& [id, job] : control.context.live().pending) {
    if (job.record.is_automatic()) continue;
    ++pending;
    running += control.scheduler.is_running(job.record) ? 1 : 0;
    ++by_user[job.record.user];
  }
  return {{"pending", pending},
          {"running", running},
          {"by_user", by_user},
          {"max_pending", control.context.settings.max_pending_jobs},
          {"max_pending_per_user", control.context.settings.max_pending_jobs_per_user}};
}

Json control_nodes_of(const Context& context) {
  Json nodes = Json::array();
  for (const std::string& name : context.runner.control_nodes()) {
    const bool is_away =
        context.runner.has_lost_lane_of(name) || context.surroundings.is_node_silent(name);
    nodes.push_back({{"name", name}, {"reachable", !is_away}});
  }
  return nodes;
}

Json queries_of(const QueryMeters& meters) {
  return {{"answered", meters.answered},
          {"refused", meters.refused},
          {"failed", meters.failed},
          {"wait_seconds", WaitHistogram::bounds_seconds},
          {"answered_within", meters.until_answered.at_most}};
}

}  // namespace

void get_cluster(const Call& call) {
  call.exchange->respond(json_response({{"node", call.context().settings.node_name},
                                        {"workers", call.context().runner.live_workers()},
                                        {"queue", queue_of(call.control())},
                                        {"control_nodes", control_nodes_of(call.context())},
                                        {"queries", queries_of(call.context().meters.queries)}}));
}

void get_health(const Call& call) {
  call.exchange->respond(json_response({{"node", call.context().settings.node_name}}));
}

void get_readiness(const Call& call) {
  if (const auto& refusal = call.context().surroundings.refusal_of_changes) {
    return call.refuse({Problem::unavailable, refusal->message});
  }
  if (const std::string reason = call.context().surroundings.store_refusal(); !reason.empty()) {
    return call.refuse({Problem::unavailable, reason});
  }
  if (const auto& votes = call.context().meters.votes;
      call.target.query.contains("votes") && votes && !votes()) {
    return call.refuse(
        {Problem::unavailable, "This node's member of the ledger does not vote yet; see its log."});
  }
  if (call.context().surroundings.ledger_space().alarm) {
    return call.refuse({Problem::unavailable,
                        "The ledger has reached etcd's quota and takes no writes; wait while the "
                        "control nodes compact it."});
  }
  call.context().ledger.catch_up([call](const Result<>& caught_up) {
    if (!caught_up) return call.refuse(caught_up.error());
    if (const auto founded = check_founded(call.context().live()); !founded) {
      return call.refuse(founded.error());
    }
    if (const Proof& proof = call.context().proof(); !proof.has_begun()) {
      return call.refuse({Problem::unavailable, proof.doubt()});
    }
    if (call.context().runner.is_calling_the_roll()) {
      return call.refuse({Problem::unavailable, "This node is still looking for the workers."});
    }
    if (call.context().runner.is_cut_off_from_workers() && !call.target.query.contains("votes")) {
      return call.refuse({Problem::unavailable,
                          "This node hears no worker, and has lost most of the NATS servers; check "
                          "the network."});
    }
    call.exchange->respond(
        json_response({{"ready", true},
                       {"workers", call.context().runner.live_workers().size()},
                       {"ledger_full", call.context().surroundings.ledger_space().is_full()}}));
  });
}

void get_openapi(const Call& call) {
  call.exchange->respond({200, {{"Content-Type", "application/json"}}, "", openapi_text});
}

}  // namespace patchcensus
