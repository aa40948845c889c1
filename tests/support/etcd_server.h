// A real etcd of one member, on free loopback ports and without TLS.
#pragma once

#include <optional>
#include <thread>

#include "ledger/etcd.h"
#include "support/child_process.h"
#include "support/loopback.h"
#include "support/scratch_folder.h"

namespace patchcensus {

class EtcdServer {
 public:
  EtcdServer() { start(); }

  // Returns once it serves, and has logged all that it logs unasked. Its last such entry is the
  // cluster's version, which on a busy machine can come after a client's first writes.
  void start() {
    process_.emplace(std::vector<std::string>{
        "etcd", "--data-dir=" + data_dir().string(), "--listen-client-urls=" + url_,
        "--advertise-client-urls=" + url_, "--listen-peer-urls=" + peer_url_,
        "--heartbeat-interval=10", "--election-timeout=50", "--logger=zap", "--log-level=error",
        "--log-outputs=stderr", "--initial-cluster-token=" + url_,
        fmt::format("--max-txn-ops={}", max_transaction_steps)});
    const auto serves = [&] { return gateway().reach_quorum() && knows_its_version(); };
    CHECK(process_->becomes_ready(serves), "etcd at {} {}; its errors are above", url_,
          process_->has_ended() ? "ended" : "did not begin to serve");
  }
  void kill() { process_.reset(); }
  void freeze() { process_->freeze(); }
  void thaw() { process_->signal(SIGCONT); }

  [[nodiscard]] EtcdGateway gateway() const { return {url_, {}, peer_url_}; }

  // For tests that are not about timeouts. On a busy machine, a large write takes over a second.
  [[nodiscard]] Etcd patient_client() const {
    return {{gateway()}, 0, nullptr, Etcd::longest_timeout};
  }

  [[nodiscard]] std::filesystem::path data_dir() const { return folder_.path(); }

 private:
  [[nodiscard]] bool knows_its_version() const {
    const auto version = http_call({.url = url_ + "/version"});
    return version && version->body.find("not_decided") == std::string::npos;
  }

  ScratchFolder folder_;
  LoopbackSocket reservation_;
  std::string url_ = fmt::format("http://127.0.0.1:{}", reservation_.reserve_port());
  LoopbackSocket peer_reservation_;
  std::string peer_url_ = fmt::format("http://127.0.0.1:{}", peer_reservation_.reserve_port());
  std::optional<ChildProcess> process_;
};

}  // namespace patchcensus
