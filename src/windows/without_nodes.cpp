// What only a node calls, and the other layers nevertheless name.
#include "cli/node_commands.h"
#include "net/http_pool.h"
#include "net/time_account.h"
#include "raster/files/shared_file.h"
#include "sandbox/inside.h"
#include "sandbox/sandbox.h"
#include "store/s3/key_cache.h"

namespace patchcensus {
namespace {

tl::unexpected<Error> no_node() {
  return fail(Problem::failed, "Only a node does that, and nodes need Linux.");
}

void add_refusal(CLI::App& app, const char* name) {
  CLI::App& command = *app.add_subcommand(name)->group("")->prefix_command();
  command.set_help_flag();
  on_run(command, [name]() -> Result<> {
    return fail(Problem::bad_input,
                "'{}' starts or tends a cluster's nodes, which need Linux; run it there.", name);
  });
}

}  // namespace

void serve_if_started_as_sandbox(int /*argc*/, char** /*argv*/) {}
void set_up_log_levels() {}

void add_open_command(CLI::App& app) {
  add_refusal(app, "open");
}

void add_node_commands(CLI::App& app) {
  for (const char* name : {"cluster", "control", "ledger", "store", "worker"})
    add_refusal(app, name);
}

void serve_as_sandbox(char** argv, const std::function<Result<std::vector<std::string>>()>& prepare,
                      const RequestHandler& handler) {
  std::abort();
}
bool uses_sandboxes() {
  return false;
}
Result<std::string> call_sandbox(const SandboxTerms&, std::string_view, uint64_t) {
  return no_node();
}
tl::unexpected<Error> malformed_reply(const SandboxTerms&) {
  return no_node();
}
Duration sandbox_time_of_this_thread() {
  return {};
}
Result<std::string> ask_node(std::string_view) {
  return no_node();
}
Result<> reserve_in_node(uint64_t) {
  return no_node();
}

Result<std::shared_ptr<const SharedFile>> SharedFile::open(const std::string&, const std::string&) {
  return no_node();
}
tl::unexpected<Error> link_refused() {
  return no_node();
}

// A user's own buckets are read through GDAL, which looks for keys by itself.
std::shared_ptr<KeyCache> KeyCache::shared(const KeySearch&) {
  return nullptr;
}
Result<FoundKeys> KeyCache::keys() {
  return no_node();
}
Result<FoundKeys> KeyCache::fresh_keys() {
  return no_node();
}

// Only a node's bucket is read through a pool, so each request fails at once.
class HttpPool::Line {};
HttpPool::HttpPool() = default;
HttpPool::~HttpPool() = default;
HttpPool::Group::Group(HttpPool& pool) : pool_(pool) {}
HttpPool::Group::~Group() = default;
void HttpPool::Group::begin(const std::shared_ptr<Transfer>& transfer) {
  transfer->outcome = no_node();
  open_.insert(transfer);
}
void HttpPool::Group::call_off(const std::shared_ptr<Transfer>& transfer) {
  open_.erase(transfer);
}
HttpPool::Transfers HttpPool::Group::wait_until(Clock::time_point) {
  const auto ended = std::exchange(open_, {});
  return {ended.begin(), ended.end()};
}

// Nobody pays for processor time here.
bool TimeAccount::is_overdrawn() const {
  return false;
}
TimeSampler::~TimeSampler() = default;
void TimeSampler::charge_to(TimeAccount*) {}
TimeAccount* account_of_this_thread() {
  return nullptr;
}
bool has_low_priority() {
  return false;
}

}  // namespace patchcensus
