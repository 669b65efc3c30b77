global:
  scrape_interval: 15s

rule_files:
  - alerts.yml

# One job for each node, because each certificate has its own name.
# Create the token with: legate user create-token --scopes metrics --days 365
scrape_configs:
  - job_name: frankfurt-1
    scheme: https
    tls_config: {ca_file: legate-ca.pem, server_name: frankfurt-1.frankfurt.legate.internal}
    authorization: {credentials_file: legate-token}
    static_configs:
      - targets: [fra1.example.com:8080]
        labels: {job: legate, site: frankfurt}
  - job_name: frankfurt-2
    scheme: https
    tls_config: {ca_file: legate-ca.pem, server_name: frankfurt-2.frankfurt.legate.internal}
    authorization: {credentials_file: legate-token}
    static_configs:
      - targets: [fra2.example.com:8080]
        labels: {job: legate, site: frankfurt}
  - job_name: frankfurt-3
    scheme: https
    tls_config: {ca_file: legate-ca.pem, server_name: frankfurt-3.frankfurt.legate.internal}
    authorization: {credentials_file: legate-token}
    static_configs:
      - targets: [fra3.example.com:8080]
        labels: {job: legate, site: frankfurt}
