#include "node/membership.h"

#include <algorithm>
#include <thread>

#include "ledger/comparison.h"
#include "node/etcd_command.h"
#include "node/node_dir.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

// A new member may be mute for 5.5 s, if its announcement of itself got lost in a snapshot.
constexpr auto time_to_start = 8s;

// etcd admits one learner at a time, so one whose node has died would keep the rest out for ever.
Result<> wait_for_learner(const Config& config, const Member& learner, const EtcdGateway& quorum) {
  const std::vector<EtcdGateway> members = ledger_members(config);
  const auto answers = [&](const EtcdGateway& member) {
    const auto status = member.status();
    return status && status->id == learner.id;
  };
  const auto give_up = std::chrono::steady_clock::now() + time_to_start;
  while (std::chrono::steady_clock::now() < give_up) {
    if (std::ranges::any_of(members, answers)) return {};
    std::this_thread::sleep_for(100ms);
  }
  return quorum.remove(learner.id);
}

Result<std::vector<Member>> rejoin_through(const EtcdGateway& quorum, const Config& config,
                                           size_t node) {
  const std::string url = peer_url(config.control[node]);
  TRY_ASSIGN(const std::vector<Member> before, quorum.members());
  for (const Member& member : before) {
    if (member.name == config.name || member.peer_url == url) {
      TRY(quorum.remove(member.id));
    } else if (member.learner) {
      TRY(wait_for_learner(config, member, quorum));
    }
  }
  TRY_ASSIGN(std::vector<Member> after, quorum.add_learner(url));
  TRY(remove_folder(ledger_dir(config)));
  return after;
}

}  // namespace

Result<std::vector<Member>> rejoin_as_learner(const Config& config, size_t node,
                                              uint64_t generation) {
  const std::vector<EtcdGateway> members = ledger_members(config);
  // A copy of a damaged member would join it in outvoting the sound one.
  if (!compare_members(members).all_agree())
    return fail(Problem::damaged, "The other control nodes disagree.");
  for (size_t other = 0; other < members.size(); ++other) {
    if (other == node || !members[other].reach_quorum()) continue;
    if (const auto status = members[other].status();
        status && generation_of(status->applied) == generation) {
      return rejoin_through(members[other], config, node);
    }
  }
  return fail(Problem::not_found, "The other control nodes have no quorum.");
}

std::optional<std::string> other_running_member(const Config& config, size_t node) {
  const std::vector<EtcdGateway> members = ledger_members(config);
  for (size_t other = 0; other < members.size(); ++other) {
    if (other != node && members[other].is_running()) return config.control[other].name;
  }
  return std::nullopt;
}

}  // namespace patchcensus
