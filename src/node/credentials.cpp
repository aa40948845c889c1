#include "node/credentials.h"

#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/sha.h>
#include <openssl/x509v3.h>
#include <array>
#include <memory>

#include "base/check.h"

namespace patchcensus {
namespace {

template <class T>
using Owned = std::unique_ptr<T, void (*)(T*)>;

// Far into the past and the future, because a wrong clock must not stop the ledger.
constexpr int valid_days = 20 * 365;

struct Identity {
  Owned<EVP_PKEY> key{EVP_EC_gen("P-256"), EVP_PKEY_free};
  Owned<X509> certificate{X509_new(), X509_free};
};

using Extensions = std::vector<std::pair<int, std::string>>;

bool certify(const Identity& subject, const std::string& name, const Extensions& extensions,
             const Identity& issuer) {
  X509* certificate = subject.certificate.get();
  if (!subject.key || certificate == nullptr) return false;
  X509_set_version(certificate, X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate),
                          std::stoull(random_hex(7), nullptr, 16) + 1);
  X509_time_adj_ex(X509_getm_notBefore(certificate), -valid_days, 0, nullptr);
  X509_time_adj_ex(X509_getm_notAfter(certificate), valid_days, 0, nullptr);
  X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "O", MBSTRING_ASC,
                             reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1, 0);
  X509_set_issuer_name(certificate, X509_get_subject_name(issuer.certificate.get()));
  X509_set_pubkey(certificate, subject.key.get());
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer.certificate.get(), certificate, nullptr, nullptr, 0);
  for (const auto& [id, value] : extensions) {
    const Owned<X509_EXTENSION> extension(X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str()),
                                          X509_EXTENSION_free);
    if (!extension || X509_add_ext(certificate, extension.get(), -1) != 1) return false;
  }
  return X509_sign(certificate, issuer.key.get(), EVP_sha256()) > 0;
}

template <class Write>
std::string pem_text(Write write) {
  const Owned<BIO> memory(BIO_new(BIO_s_mem()), BIO_free_all);
  CHECK(memory && write(memory.get()) == 1, "OpenSSL cannot write what it has just made");
  char* text = nullptr;
  const size_t size = BIO_get_mem_data(memory.get(), &text);
  return {text, size};
}

std::string alternative_names(const std::vector<std::string>& hosts) {
  std::string names = "DNS:localhost,IP:127.0.0.1,IP:::1";
  for (const std::string& host : hosts) {
    const Owned<ASN1_OCTET_STRING> address(a2i_IPADDRESS(host.c_str()), ASN1_OCTET_STRING_free);
    names += (address ? ",IP:" : ",DNS:") + host;
  }
  return names;
}

std::string certificate_of(const Identity& identity) {
  return pem_text([&](BIO* out) { return PEM_write_bio_X509(out, identity.certificate.get()); });
}

std::string key_of(const Identity& identity) {
  return pem_text([&](BIO* out) {
    return PEM_write_bio_PrivateKey(out, identity.key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

}  // namespace

std::string random_hex(size_t bytes) {
  std::vector<unsigned char> random(bytes);
  CHECK(RAND_bytes(random.data(), static_cast<int>(bytes)) == 1, "the system has no randomness");
  std::string digits;
  for (const unsigned char byte : random) digits += fmt::format("{:02x}", byte);
  return digits;
}

Result<Credentials> make_credentials(const std::vector<std::string>& hosts) {
  const Identity authority;
  const Identity node;
  const Extensions for_authority = {{NID_basic_constraints, "critical,CA:TRUE"},
                                    {NID_key_usage, "critical,keyCertSign"},
                                    {NID_subject_key_identifier, "hash"}};
  const Extensions for_node = {{NID_basic_constraints, "critical,CA:FALSE"},
                               {NID_key_usage, "critical,digitalSignature"},
                               {NID_ext_key_usage, "serverAuth,clientAuth"},
                               {NID_authority_key_identifier, "keyid"},
                               {NID_subject_alt_name, alternative_names(hosts)}};
  if (!certify(authority, "patchcensus authority " + random_hex(4), for_authority, authority) ||
      !certify(node, "patchcensus control nodes", for_node, authority)) {
    return fail(Problem::bad_input, "Cannot make certificates; check the control nodes' hosts.");
  }
  return Credentials{.engine_password = "pw" + random_hex(24),
                     .ca = certificate_of(authority),
                     .certificate = certificate_of(node),
                     .key = key_of(node),
                     .first_admin_token = random_hex(24)};
}

// Ed25519 makes a key of any 32 bytes, and signs without randomness.
Result<CertificateAndKey> derive_certificate(const std::string& model, const std::string& secret) {
  const Owned<BIO> text(BIO_new_mem_buf(model.data(), static_cast<int>(model.size())),
                        BIO_free_all);
  std::array<unsigned char, SHA256_DIGEST_LENGTH> seed{};
  SHA256(reinterpret_cast<const unsigned char*>(secret.data()), secret.size(), seed.data());
  const Identity derived{
      {EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, seed.data(), seed.size()),
       EVP_PKEY_free},
      {PEM_read_bio_X509(text.get(), nullptr, nullptr, nullptr), X509_free}};
  X509* certificate = derived.certificate.get();
  if (certificate != nullptr && derived.key) {
    X509_EXTENSION_free(X509_delete_ext(
        certificate, X509_get_ext_by_NID(certificate, NID_authority_key_identifier, -1)));
    X509_set_issuer_name(certificate, X509_get_subject_name(certificate));
    X509_set_pubkey(certificate, derived.key.get());
    if (X509_sign(certificate, derived.key.get(), nullptr) > 0)
      return CertificateAndKey{certificate_of(derived), key_of(derived)};
  }
  return fail(Problem::bad_input,
              "The certificate in this node's configuration cannot be read; use the file that "
              "`patchcensus init` wrote.");
}

}  // namespace patchcensus
