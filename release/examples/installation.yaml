# The input of `legate configure`. The first site is the primary.
sites:
  - name: frankfurt
    # The site's load balancer.
    host: git-fra.example.com
    nodes:
      frankfurt-1: fra1.example.com
      frankfurt-2: fra2.example.com
      frankfurt-3: fra3.example.com
    # Optional: keys of legate.yaml for this site's nodes.
    config:
      catalog: {webhookAllowList: [jenkins-fra.example.com]}
  - name: bangalore
    host: git-blr.example.com
    nodes:
      bangalore-1: blr1.example.com
      bangalore-2: blr2.example.com
      bangalore-3: blr3.example.com
# Optional: keys for the nodes of all sites.
config:
  dataDirectory: /var/lib/legate
  cluster: {witnessDirectory: /mnt/legate-witness}
