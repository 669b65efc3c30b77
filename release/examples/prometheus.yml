rule_files:
  - alerts.yml

scrape_configs:
  - job_name: legate
    scrape_interval: 15s
    authorization:
      # Create it with: legate user create-token --scopes metrics --days 365
      credentials_file: legate-token
    static_configs:
      - targets: [fra1.example.com:8080, fra2.example.com:8080, fra3.example.com:8080]
        labels:
          site: frankfurt
