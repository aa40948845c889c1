// A request can be held open for long, so each change checks its token as it commits.
#include "control/garbage/trash.h"
#include "control/maps.h"
#include "control/region_sets.h"
#include "ledger/keys.h"
#include "unit/control/control_fixture.h"

namespace patchcensus {
namespace {

class RevocationTest : public ControlTest {
 protected:
  NewToken create_admin(Node& node, const std::string& user) {
    return await<NewToken>([&](auto reply) {
             node.control.tokens.create(admin, {.user = user, .role = Role::admin}, reply);
           })
        .value();
  }
  void revoke(Node& node, const NewToken& token) {
    ASSERT_TRUE(await<void>(
        [&](auto reply) { node.control.tokens.revoke(admin, token.record.id, reply); }));
  }
  std::string open_upload(Node& node, const Caller& caller) {
    return await<std::string>(
               [&](auto reply) { begin_upload(node.control.context, caller, reply); })
        .value();
  }

  // `change` is asked of a node whose mirror still has the token, so only the ledger can refuse.
  template <class T>
  void expect_refusal(Node& node, const std::function<void(const Caller&, Reply<T>)>& change) {
    const NewToken token = create_admin(node, "eve");
    const Caller eve = identify(node, token.secret).value();
    ASSERT_TRUE(etcd.transact({.removals = {keys::tokens + eve.token_hash}}));
    const Result<T> outcome = await<T>([&](auto reply) { change(eve, reply); });
    ASSERT_FALSE(outcome);
    EXPECT_EQ(outcome.error().problem, Problem::denied) << outcome.error().message;
  }
};

TEST_F(RevocationTest, NoChangeCommitsAfterItsTokenIsRevoked) {
  Node& node = add_node();
  Context& context = node.control.context;
  const std::string trashed = finish(node, submit_import(node)).id;
  finish(node, submit_import(node, true));
  const std::string done = finish(node, submit_census(node).value().job.id).id;
  const std::string pending = submit_census(node).value().job.id;
  const NewToken kept = create_admin(node, "eve");
  const std::string upload = open_upload(node, identify(node, kept.secret).value());

  expect_refusal<Revision>(node, [&](auto eve, auto reply) {
    enter_region_set(context, {eve}, {"wards", "eve", upload}, true, reply);
  });
  expect_refusal<Revision>(node, [&](auto eve, auto reply) {
    set_legend(context, {eve}, "land", Json::object(), reply);
  });
  expect_refusal<Revision>(
      node, [&](auto eve, auto reply) { delete_map(context, {eve, "a key"}, "land", reply); });
  expect_refusal<void>(node, [&](auto eve, auto reply) {
    restore_from_trash(context, {eve}, trashed, "former", reply);
  });
  for (const std::string& id : {trashed, done}) {
    expect_refusal<void>(
        node, [&](auto eve, auto reply) { purge_from_trash(context, {eve}, id, reply); });
  }
  expect_refusal<JobStatus>(
      node, [&](auto eve, auto reply) { node.control.jobs.cancel(eve, pending, reply); });
  expect_refusal<std::string>(node,
                              [&](auto eve, auto reply) { begin_upload(context, eve, reply); });
  expect_refusal<void>(
      node, [&](auto eve, auto reply) { node.control.upload_quota.charge(eve, upload, 1, reply); });
  expect_refusal<void>(node,
                       [&](auto eve, auto reply) { abandon_upload(context, eve, upload, reply); });
  expect_refusal<NewToken>(node, [&](auto eve, auto reply) {
    node.control.tokens.create(eve, {.user = "heir", .role = Role::admin}, reply);
  });
  expect_refusal<void>(
      node, [&](auto eve, auto reply) { node.control.tokens.revoke(eve, kept.record.id, reply); });
}

TEST_F(RevocationTest, ARepeatedKeyDoesNotShowItsJobToARevokedToken) {
  Node& node = add_node();
  finish(node, submit_import(node));
  const Caller eve = identify(node, create_admin(node, "eve").secret).value();
  const Submission submission{eve, "a key", false, {{"raster", "land"}}};
  ASSERT_TRUE(submit(node, submission));
  ASSERT_TRUE(etcd.transact({.removals = {keys::tokens + eve.token_hash}}));
  const auto repeated = submit(node, submission);
  ASSERT_FALSE(repeated);
  EXPECT_EQ(repeated.error().problem, Problem::denied);
}

TEST_F(RevocationTest, AFileDoesNotPassUnderAnotherTokenOfItsUser) {
  Node& node = add_node();
  const NewToken lost = create_admin(node, "eve");
  const Caller thief = identify(node, lost.secret).value();
  const Caller eve = identify(node, create_admin(node, "eve").secret).value();
  const std::string upload = open_upload(node, eve);
  revoke(node, lost);
  std::optional<Result<>> own;
  node.control.upload_quota.charge(eve, upload, 1, [&](Result<> charged) { own = charged; });
  EXPECT_FALSE(
      await<void>([&](auto reply) { node.control.upload_quota.charge(thief, upload, 1, reply); }));
  run_until([&] { return own.has_value(); });
  EXPECT_TRUE(own.value());
}

}  // namespace
}  // namespace patchcensus
