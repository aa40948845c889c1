// A real nats-server on a free loopback port, configured as a control node would.
#pragma once

#include <fstream>
#include <optional>

#include "engine/nats_engine.h"
#include "engine/server_config.h"
#include "support/child_process.h"
#include "support/loopback.h"
#include "support/scratch_folder.h"

namespace patchcensus {

class NatsServer {
 public:
  static constexpr const char* user = nats_control_user;
  static constexpr const char* password = "open sesame";

  explicit NatsServer(const TlsFiles& tls = {}) : port_(reservation_.reserve_port()) {
    std::ofstream(folder_.path() / "nats.conf") << nats_server_config({.name = "lane",
                                                                       .port = port_,
                                                                       .control_password = password,
                                                                       .worker_password = password,
                                                                       .tls = tls});
    start();
  }

  // Returns once it listens.
  void start() {
    process_.emplace(std::vector<std::string>{"/usr/sbin/nats-server", "--config",
                                              folder_.path() / "nats.conf", "--log",
                                              folder_.path() / "nats.log"});
    CHECK(process_->becomes_ready([&] { return LoopbackSocket().connect(port_); }),
          "nats-server {}; its log says:\n{}", process_->has_ended() ? "ended" : "did not listen",
          log());
  }
  void kill() { process_.reset(); }
  void freeze() { process_->freeze(); }
  void thaw() { process_->signal(SIGCONT); }

  [[nodiscard]] pid_t pid() const { return process_->pid(); }
  [[nodiscard]] uint16_t port() const { return port_; }
  [[nodiscard]] std::string url() const { return fmt::format("nats://127.0.0.1:{}", port_); }

 private:
  [[nodiscard]] std::string log() const {
    std::string text;
    std::getline(std::ifstream(folder_.path() / "nats.log"), text, '\0');
    return text;
  }

  ScratchFolder folder_;
  LoopbackSocket reservation_;
  uint16_t port_;
  std::optional<ChildProcess> process_;
};

}  // namespace patchcensus
