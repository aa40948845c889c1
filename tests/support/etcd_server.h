// A real etcd of one member, on free loopback ports and without TLS.
#pragma once

#include <optional>
#include <thread>

#include "ledger/etcd_gateway.h"
#include "support/child_process.h"
#include "support/loopback.h"
#include "support/scratch_folder.h"

namespace patchcensus {

class EtcdServer {
 public:
  EtcdServer() { start(); }

  // Returns once it serves.
  void start() {
    process_.emplace(std::vector<std::string>{
        "etcd", "--data-dir=" + data_dir().string(), "--listen-client-urls=" + url_,
        "--advertise-client-urls=" + url_, "--listen-peer-urls=http://127.0.0.1:0",
        "--heartbeat-interval=10", "--election-timeout=50", "--logger=zap", "--log-level=error",
        "--log-outputs=stderr", fmt::format("--max-txn-ops={}", max_transaction_steps)});
    while (!gateway().reach_quorum()) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  void kill() { process_.reset(); }
  void freeze() { process_->freeze(); }
  void thaw() { process_->signal(SIGCONT); }

  [[nodiscard]] EtcdGateway gateway() const { return {url_, {}}; }
  [[nodiscard]] std::filesystem::path data_dir() const { return folder_.path(); }

 private:
  ScratchFolder folder_;
  LoopbackSocket reservation_;
  std::string url_ = fmt::format("http://127.0.0.1:{}", reservation_.reserve_port());
  std::optional<ChildProcess> process_;
};

}  // namespace patchcensus
