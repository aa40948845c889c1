add_layer(control net ledger census cluster synth OpenSSL::Crypto spdlog::spdlog)
