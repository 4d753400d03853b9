#include "config/certificates.h"

#include <arpa/inet.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <memory>
#include <vector>

#include "base/buffer.h"

namespace firn {
namespace {

using BioPointer = std::unique_ptr<BIO, decltype(&BIO_free)>;
using CertificatePointer = std::unique_ptr<X509, decltype(&X509_free)>;
using KeyPointer = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;
using Extensions = std::vector<std::pair<int, std::string>>;

constexpr int kAuthorityValidityDays = 7305;
constexpr int kCertificateValidityDays = 3653;
constexpr int kSerialNumberBits = 127;

std::unexpected<Error> make_openssl_error(std::string_view action) {
  const char* const reason = ERR_reason_error_string(ERR_get_error());
  return make_error(ErrorCode::InvalidArgument, "cannot {}: {}", action,
                    reason != nullptr ? reason : "invalid input");
}

BioPointer open_text(const std::string& text) {
  return {BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free};
}

std::string get_text(const BioPointer& bio) {
  BUF_MEM* memory = nullptr;
  BIO_get_mem_ptr(bio.get(), &memory);
  return {memory->data, memory->length};
}

bool set_random_serial_number(X509* certificate) {
  const std::unique_ptr<BIGNUM, decltype(&BN_free)> number(BN_new(), BN_free);
  return BN_rand(number.get(), kSerialNumberBits, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) == 1 &&
         BN_to_ASN1_INTEGER(number.get(), X509_get_serialNumber(certificate)) != nullptr;
}

bool add_extensions(X509* certificate, X509* issuer, const Extensions& extensions) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const auto& [id, value] : extensions) {
    const std::unique_ptr<X509_EXTENSION, decltype(&X509_EXTENSION_free)> extension(
        X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str()), X509_EXTENSION_free);
    if (extension == nullptr || X509_add_ext(certificate, extension.get(), -1) != 1) {
      return false;
    }
  }
  return true;
}

// Without `issuer`, the certificate signs itself.
Result<PemCertificate> create_certificate(const std::string& common_name, int validity_days,
                                          const Extensions& extensions, X509* issuer,
                                          EVP_PKEY* issuer_key) {
  const KeyPointer key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  const CertificatePointer owner(X509_new(), X509_free);
  X509* const certificate = owner.get();
  // With authentication enabled, etcd's gateway refuses a client that has a common name.
  const char* const name_attribute = issuer == nullptr ? "CN" : "O";
  if (issuer == nullptr) {
    issuer = certificate;
    issuer_key = key.get();
  }
  const BioPointer certificate_text(BIO_new(BIO_s_mem()), BIO_free);
  const BioPointer key_text(BIO_new(BIO_s_mem()), BIO_free);
  const bool is_created =
      key != nullptr && X509_set_version(certificate, X509_VERSION_3) == 1 &&
      set_random_serial_number(certificate) &&
      // The validity starts a day early, for hosts whose clocks are behind.
      X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr) != nullptr &&
      X509_time_adj_ex(X509_getm_notAfter(certificate), validity_days, 0, nullptr) != nullptr &&
      X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), name_attribute, MBSTRING_UTF8,
                                 as_byte_span(common_name).data(), -1, -1, 0) == 1 &&
      X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) == 1 &&
      X509_set_pubkey(certificate, key.get()) == 1 &&
      add_extensions(certificate, issuer, extensions) &&
      X509_sign(certificate, issuer_key, EVP_sha256()) > 0 &&
      PEM_write_bio_X509(certificate_text.get(), certificate) == 1 &&
      PEM_write_bio_PrivateKey(key_text.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr) ==
          1;
  if (!is_created) {
    return make_openssl_error(fmt::format("create the certificate '{}'", common_name));
  }
  return PemCertificate{get_text(certificate_text), get_text(key_text)};
}

}  // namespace

Result<PemCertificate> create_authority(const std::string& common_name) {
  return create_certificate(common_name, kAuthorityValidityDays,
                            {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                             {NID_key_usage, "critical,keyCertSign"},
                             {NID_subject_key_identifier, "hash"}},
                            nullptr, nullptr);
}

Result<PemCertificate> issue_certificate(const PemCertificate& authority,
                                         const std::string& common_name, const std::string& host) {
  const CertificatePointer issuer(
      PEM_read_bio_X509(open_text(authority.certificate).get(), nullptr, nullptr, nullptr),
      X509_free);
  const KeyPointer issuer_key(
      PEM_read_bio_PrivateKey(open_text(authority.private_key).get(), nullptr, nullptr, nullptr),
      EVP_PKEY_free);
  if (issuer == nullptr || issuer_key == nullptr ||
      X509_check_private_key(issuer.get(), issuer_key.get()) != 1) {
    return make_openssl_error("load the authority's certificate and key");
  }
  Extensions extensions = {
      {NID_basic_constraints, "critical,CA:FALSE"},
      {NID_key_usage, "critical,digitalSignature"},
      {NID_authority_key_identifier, "keyid"},
      {NID_ext_key_usage, host.empty() ? "clientAuth" : "clientAuth,serverAuth"}};
  if (!host.empty()) {
    extensions.emplace_back(NID_subject_alt_name, (is_ip_address(host) ? "IP:" : "DNS:") + host);
  }
  return create_certificate(common_name, kCertificateValidityDays, extensions, issuer.get(),
                            issuer_key.get());
}

bool is_ip_address(const std::string& host) {
  in6_addr address{};
  return ::inet_pton(AF_INET, host.c_str(), &address) == 1 ||
         ::inet_pton(AF_INET6, host.c_str(), &address) == 1;
}

}  // namespace firn
